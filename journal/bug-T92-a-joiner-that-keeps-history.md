# T92. `join --pruning nothing` never got past a snapshot from before an upgrade

Found by the internal test of the fixes of data, 9 January (data3/3).

**How it showed.** It exited at every start, rather than leave a gap in its old states. It had never executed a block.

**Cause.** Only a node whose own anchor was over a block ahead counted as having no history to lose. A joiner's is exactly one ahead.

**Fix.** A node that has not been ready since it fetched its state also lets that go if the operator's trusted block is further on, or if it has got no further than its first block. A restored backup still keeps its data.

**Test.** `TestAJoinerThatIsToKeepHistoryGivesUpASnapshotFromBeforeTheUpgrade` failed before.

**Cost.** Such a node's unbroken history begins at the later state.
