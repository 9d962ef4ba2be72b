# T88. A kill in the first start forgot an upgrade by `halt-height`

Found by the internal test of the fixes of data, 9 January (data3/4).

**How it showed.** A validator was killed just after the upgrade's block. Later one bad bit made it give up its state and replay the chain with the new binary. It exited, and the chain stalled.

**Cause.** Only the process that committed the migration knew of it, and it kept that in memory until the whole start was over. A lost anchor forgot it too.

**Fix.** The module stores the height of its migration, and the node reads that from the state, as it reads x/upgrade's. So a joiner knows it too. Saving the note before the commit would have covered the kill alone.

**Test.** `TestANodeThatHasLostItsAnchorStillKnowsOfAnUpgradeWithNoPlan` failed before.

**Cost.** One more key in the module's store, as part of version 3. A change at a `halt-height` that leaves the module's version alone is still not noted.
