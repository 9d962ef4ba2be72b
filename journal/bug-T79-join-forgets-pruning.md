# T79. A plain start pruned what join was told to keep

A lead of the internal tests, January 2027.

**How it showed.** After `join --pruning nothing`, `app.toml` still said `default`. So the guide's `start` would prune.

**Cause.** `join` saved only the flags that belong in `config.toml`.

**Fix.** It saves the three pruning flags and `--min-retain-blocks` in `app.toml`. Other flags of that file, such as `--halt-height`, stay for one run, since forgetting them deletes nothing.

**Test.** `TestAStartKeepsTheHistoryThatJoinWasToldToKeep` failed before.

**Cost.** `join` refuses if those flags differ from an `app.toml` that it cannot write.
