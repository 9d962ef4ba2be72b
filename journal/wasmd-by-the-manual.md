# Adopting the module in wasmd by the manual

**The question.** Can a newcomer adopt the module in wasmd by [the manual](../docs/adopting.md) alone, in under 30 lines? The trial used b057e5b3 and `make library`, and did not open our patches until it was over.

It was not a true newcomer's trial. Its author had just worked on the module's queries, and had read `examples/wasmd/build.sh`, which names two troubles with dependencies.

| | wasmd 0.61.15, SDK 0.53 | wasmd 0.54.0, SDK 0.50 |
|---|---|---|
| Go code, in three files | 23 lines added, 6 removed | The same |
| The conformance test | 9 lines more; passed | The same |
| What `go get` raised | Go to 1.26, and sonic | Go to 1.26 |
| First build | Worked | **Failed to link** |
| wasmd's own tests of `app` and `cmd` | Passed | Passed |
| A rehearsal to a list, with the old set stopped | Passed, with a counterparty | Passed with none. With one, it **failed.** |

The wiring compiled as first written. Neither the SDK nor CometBFT was raised. The adopting upgrade was not run with these builds; CI runs it with our patch.

## What the manual lacked

1. **The link error on SDK 0.50:** `github.com/bytedance/sonic/ast: invalid reference to encoding/json.unquoteBytes`. The library raises Go to 1.26, which wasmd's sonic does not work with. The reference said that Go "may also raise" sonic, and here it did not. `go get github.com/bytedance/sonic@v1.15.5` fixed it.
2. **A rehearsal with a counterparty on ibc-go 8.4** ends with `counterparty client is nil: light client is invalid`. The reference says that it needs 8.5, but neither the guide to rehearsing nor the error does. `links.chains = 0` got past it.
3. **The guide's `changeover` is a local variable,** and the export needs it in another file. wasmd 0.61 also loads its state and sets its post handler in methods of their own. So it must be a field of the application.
4. **`LoadHeight` is only in the reference,** and the guide names just `GenesisValidators`. Our own patches had left it out. Their `export --height` gave the right file, but first built IAVL's index in all 25 stores of the node's database, which the SDK warns can take a long time. The patches now have that line.
