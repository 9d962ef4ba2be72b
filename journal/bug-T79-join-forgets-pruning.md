# T79. A plain start pruned what join was told to keep

A lead of the internal tests, January 2027.

**How it showed.** After `join --pruning nothing`, `app.toml` still said `default`. So the guide's `start` would prune.

**Cause.** `join` saved only the flags that belong in `config.toml`.

**Fix.** It saves the three pruning flags and `--min-retain-blocks` in `app.toml`. Other flags of that file, such as `--halt-height`, stay for one run, since forgetting them deletes nothing.

**Test.** `TestAStartKeepsTheHistoryThatJoinWasToldToKeep` failed before.

**If `app.toml` cannot be written,** as when a container has it mounted, `join` logs that the flags must be given at every start, as on a stock node. To refuse would have stopped such nodes.
