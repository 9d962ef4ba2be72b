# T45. A wrong block's packet events and snapshot outlived `rollback`

**How it showed.** An internal tester of the operator's tools suspected it, by reading. A node executes a block wrongly, and is rolled back. Unless a header had refuted it, its archive keeps that execution's packet events. Either way it goes on offering the snapshot of that height, which no joiner can use.

**Cause.** `rollback` touches neither, as with [the indexes](bug-T43-an-index-that-was-not-rolled-back.md). The archive only added to a block's events, and the SDK makes no snapshot at a height that has one.

**Fix.** As with the indexes, a start deletes a snapshot that is above the state, if the node has results for that block. Without them a backup was restored, and the snapshot may be the only record of its state.

The archive cannot go by the start: after a crash it is above CometBFT's state too, with a block that the application has committed and will not execute again. So a block that is executed again replaces its events, in the same write.
If its app hash is not the former one, the archive looks again for what it lacks, since it may have tidied away sends that only the wrong state had cleared. A node that skips ahead first drops the events of its last block, if that is above its state.

**Test.** `TestASnapshotOfABlockThatIsRolledBackIsMadeAgain`, `TestABlockThatIsExecutedAgainReplacesItsPacketEvents` and `TestOnlyABlockThatComesOutOtherwiseHasThePacketsCheckedAgain` failed before. The skip is tested in the archive alone.

**Cost.** A sound snapshot of a block that is rolled back is made again. A node that was restored from an older backup, and skips, fetches one block's events again.
