# B26. A report slashed old stake for ever

**Found by** an internal review, January 2027. [B23](bug-B23-old-validators-beyond-punishment.md)'s fix caused it, and no release has it.

**How it showed.** A validator kept its key through a handoff. Seven unbonding periods after height 3, that key signed two votes for it with the day's time. The report was taken, and the delegators lost 5%. A seat of a long overlap could use the same to have itself tombstoned at a power of 1.

**Cause.** The module took a height whose records it had pruned for one from before its records began. The oldest record left is never expired for long, and it gave both the time and the set.

**Fix.** Pruning a record raises the first height that may be reported, which only a new genesis used to set. Version 4 did not note what it pruned. So the migration raises that height to the last handoff or change of scale before the oldest record, since the set that would stand in is known to be false for earlier heights.

**What else was weighed.** Refusing the heights of a settled changeover leaves the escape open, because nothing settles during an overlap.

**Cost.** One write for each record pruned. If version 4's last handoff changed no member or power, and so left no record, heights before it cannot be reported, though CometBFT's evidence still counts. Heights that version 4 pruned since its last handoff stay reportable until the oldest record expires, which is no more than that key could do with the oldest record's height.

**Tests.** `TestAnOffenceStaysExpiredOnceItsRecordsArePruned`, whose four cases all failed before, and `TestAnUpgradeLeavesARecentHandoffsStakeOpenToReports`.
