# T8. A snapshot's height expired before its extensions were written

**How it showed.** On the chunked store, a snapshot that took longer than `pruning-keep-recent` blocks failed with `no such version`.

**Cause.** The store let go of the version once the trees were written, and the SDK's extensions read it after that.

**Fix.** The version is held until `PruneSnapshotHeight`, the next snapshot or a rollback, and reads of that height use it.

**Tests.** `TestASnapshotsHeightIsKeptUntilItsExtensionsAreWritten`.

**Cost.** A checkpoint is kept for as long as the extensions take.
