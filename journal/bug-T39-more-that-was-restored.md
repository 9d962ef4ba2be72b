# T39. The node could still delete what an operator had restored

**How it showed.** Found by an internal review of [T32](bug-T32-a-restored-backup.md)'s fix. During a repair, a `chunked.db`, an index or a folder of snapshots that was restored alone was built on, or deleted as a second copy. So was a backup that was copied into a database that the node had labelled.

**Cause.** Only three databases had a label, and a label spoke for whatever came to lie beside it.

**Fix.** The node labels every database that it makes in a repair, the chunked store, and the one snapshot that it imports. It notes the time of a LevelDB's `CURRENT` as it opens it, since a copy overwrites that file. The store and its spare copy share a made-up name.
A second copy that fails any of these goes to `data/kept/`, and is not used.

**What failed on the way.** A label within a snapshot's folder would have kept the SDK from pruning it.

**Tests.** `TestAStoreAnIndexOrSnapshotsThatAreRestoredAloneAreKept`, `TestAStoreThatIsRestoredDuringASkipIsKept` and `TestADatabaseIsDeletedOnlyIfNothingWasCopiedIntoIt` fail without the fix.

**Cost.** A few small files. A kill just as a database opens can leave one of the node's own in `kept/`. What is left is [T41](bug-T41-copied-into-the-store.md).
