# T68. An empty app.toml is replaced by defaults, which prune an archive

Found by the internal test of the operator's tools, January 2027 (operator/4).

**How it showed.** With `app.toml` cut to nothing, a node with `pruning = "nothing"` started in silence, and deleted its old states.

**Cause.** `DropEmptyConfig` was made for a power cut in a first `join`, and ran in any home. The SDK also writes defaults for a missing file, under any command at all.

**Fix.** In a home that has data, every command but `init` refuses a missing or empty `app.toml` or `config.toml`, and names it. Empty files are dropped only in a home with no data. `node.AddCommands` installs both, so every adopter has them, and the exported `DropEmptyConfig` is gone.

**Tests.** `TestNoCommandInventsSettingsForAHomeThatHasData`.

**Cost.** Whoever deleted a settings file to get a new one, or kept only `data/` in a container, must now run `init` or supply the file.

The find power/4, in which a cut left an adopter's node key empty in `join`, no longer shows either. Its form with a cut just after an adopter's `init` was not run.

**On the way.** The rule first broke `rehearse --state`, whose scratch homes have a copy of the data and no settings. Those are exempt.
