# Taking what people really type

**The problem.** Public bug reports and real files, tried on f060093, showed twelve kinds of fault: a byte-order mark defeated every file, lists were read too strictly, part of an address was dropped, and so on.
The reported cases had been mended by fafbab5f. A second search, for each kind and not each case, found that most kinds were still there somewhere else.

| Kind | Still there at fafbab5f | Now |
|---|---|---|
| No one reader | A mark or UTF-16 defeated `config.toml`, `app.toml`, `client.toml` and both key files. With CR as a line's end, a comment silently swallowed the rest of a hosts file or roster. | `internal/textfile` for all |
| CometBFT's loaders exit or panic | `{}` as `node_key.json` panicked. A node with state still gave its consensus key to the loader that exits (read). | `node/internal/keyfile` |
| Strict lists, and lost parts | Cobra's list flag is CSV, so `--peers "$(cat file)"` lost every line but the first. Read: a key after `#` was never sent, `https://a/rpc,b:26657` was one address, and `opt-in` broadcast without its address's query. | One flag type for lists, and one for addresses |
| Amounts read by this SDK's rules | `--bonus 1e6stake` drafted 1 of `e6stake`, and `1.9stake` drafted 1. Read: a chain whose own coin has two letters could not draft a plan. | One parser, and the widest rule for denominations in the tool |
| Paths of the build in errors | `--client 7` | Removed once, where the tool prints an error |
| Names that staking takes | New emoji. Read: Scotland's flag, right-to-left marks, a trailing space. | Below |
| False reasons and remedies | `--to list` with no roster "named different sources". A malformed node key was told to "run init first". | A message for each rule |
| A key as `show-validator` prints it | `unknown field "@type"` | The key's own JSON decoder takes it, so the SDK's `submit-proposal` does too. |

## A name could have split a chain

A listing's name had to pass `unicode.IsGraphic`. That was harmless while only tools read listings, but an opt-in now validates one in a block.
Go 1.26 has Unicode 15, and Go 1.27 has Unicode 17. So by the code, a name with U+1FABE would fail on one validator and pass on another. No mixed network was run.

The rule is now a short list, spelt out, of what acts on the text around it: controls, line ends and overrides of direction.
That lets in invisible characters, so a roster ignores those when it looks for two names that are alike. It never could tell look-alike letters apart.

## Files that the SDK reads before we do

| For the node's settings | |
|---|---|
| Name the mark, and refuse | The operator must still find an editor that can drop it. |
| Give the SDK a decoder | It makes its own Viper, with no hook. |
| Save the file again, in the root's `PersistentPreRunE` | Built, and failed: `svrcmd.Execute` puts CometBFT's reading of `config.toml` ahead of that. |
| **Save it again, as the node's commands check their arguments** | Only if the decoded text differs and parses. The write is atomic, and keeps the link, mode and owner. |

This misses a home that only the environment names, and the SDK's own commands until one of ours has run. Key files are never rewritten. The genesis file is the SDK's alone.
So is `tx gov submit-proposal`, which still refuses a marked plan: `propose check` gives the same verdict as for the clean file, and a warning.

## What was tried

Fourteen kinds of file went through their commands (scenarios and hosts through their parsers), in 397 generated variants. Each was also saved with a mark and CRLF in UTF-8, UTF-16LE and UTF-16BE: 27 of those 42 gave the clean file's result before, and all do now.
CRLF, spacing, a missing last line end and odd paths change nothing. These are still refused, on purpose:

- What JSON or TOML forbids: comments and trailing commas in the first, and a lone CR in the second.
- A listing whose text has changed, even by Unicode normalization, since it is signed. A field's name in capitals could show readers another value than the signed one.
- `--pay 10%` and `0.1`, with the form to use.

## The public's share of the RPC

A node that adopts the library has no `rpc-public-share`, and the default held its public queries to a tenth of a core. 17490e7d lifted the limit if the line was missing, unless the node validated or was a sentry.
It was withdrawn unmeasured, for 7ce796e1, which lifts the limit on any node while cores are spare, and need not guess a node's role.
