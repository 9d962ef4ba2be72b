# T13. A command that only reads could prune an archive

**How it showed.** Opening a store that had been stopped during a checkpoint, with the settings of `app.toml`, deleted versions that the node's flags had kept.

**Cause.** Opening finishes that checkpoint, and a checkpoint pruned.

**Fix.** Nothing is pruned until the process has committed a version.

**Tests.** `TestOpeningAStoreOnlyToReadItPrunesNothing`.

**Cost.** Space may be freed one checkpoint later after a start.
