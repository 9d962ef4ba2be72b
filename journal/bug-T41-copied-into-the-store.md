# T41. Two ways of restoring a backup still lost it

**How it showed.** Found by an internal review of [T39](bug-T39-more-that-was-restored.md)'s fix. Files that were copied into the node's own `chunked.db` during a repair, with no other database, passed for the node's, and were deleted with it.
And a backup that was restored after the node had found damage, but before it had started again, was set aside as the damaged data, and deleted once a verified state had replaced it.

**Cause.** The store's label outlasted the copy. In the second case nothing had a label yet.

**Fix.** `data/condemned` lists the files that every backup has, and that the node seldom writes, with their times: each LevelDB's `CURRENT`, and the store's checkpoints. A skip lists the checkpoints too.
A LevelDB with another is the operator's, as in T32. A store with another at a start is in doubt: the node may go on from it, but puts a copy in `data/kept/` before it unmakes it, or the store itself if there is no room.
An unfinished import has no checkpoint, so a kill during a download leaves nothing behind.

**Tests.** `TestFilesThatAreCopiedIntoTheNodesChunkedStoreAreKept`, `TestNoWayOfUnmakingTheStoreLosesWhatWasCopiedIntoIt` and `TestABackupThatIsRestoredJustAfterTheDamageWasFoundIsUsed` fail without the fix.
T39's test had a checkpoint stand for an unfinished import, and now has the file that one leaves.

**Cost.** A node that is killed between the end of an import and its use, and cannot go on from it, leaves that state in `kept/`. So may one that writes a checkpoint in the moment between finding damage and starting again.
A store that is in doubt needs room for two.

**A limit,** found by an internal tester of this fix. A copy of the node's own checkpoints, with their times, over a store that still has them, cannot be told from the store. It holds nothing that the node had not, and goes with it once a verified later state has come.
