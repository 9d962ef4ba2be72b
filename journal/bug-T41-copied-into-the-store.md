# T41. Two ways of restoring a backup still lose it (open)

**How it shows.** Found by an internal review of [T39](bug-T39-more-that-was-restored.md)'s fix. Files that are copied into the node's own `chunked.db` during a repair, with no other database, pass for the node's: they are built on, or deleted with it.
And a backup that is restored after the node has found damage, but before it has started again, is set aside as the damaged data, and deleted once a verified state has replaced it.

**Cause.** The store's label outlasts the copy. In the second case nothing has a label yet.

**What was tried.** T32 and T39 closed the other ways. T39's note of one file's time does not carry over, since the store has no file that only an opening writes. To keep whatever a start finds was considered, and not built: each kill during a fetch would leave a state behind, until the disk was full.

**What to do.** [Restore](../docs/reference/node.md#restoring-a-backup) all of the databases, into empty places, and from a copy.

**Test.** `TestFilesThatAreCopiedIntoTheNodesChunkedStoreAreKept` is expected to fail. None shows the second way.
