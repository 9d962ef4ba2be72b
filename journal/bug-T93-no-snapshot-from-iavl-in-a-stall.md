# T93. A peer on IAVL makes no snapshot in a stall after an upgrade

Found by the internal test of the fixes of data, 9 January (data3/5). It is open.

**How it showed.** As [T89](bug-T89-no-snapshot-in-a-stall-after-an-upgrade.md), with every peer on IAVL.

**Cause.** Only the chunked store makes a snapshot between two intervals.

**Why it is open.** Calling the application's snapshot manager on IAVL was rejected, from reading `cosmossdk.io/store` v1.1.2. `HandleSnapshotHeight` lets pruning advance only over snapshots that are exactly one interval apart, and saves its list. One in between would stop the pruning for good.
The manager also makes no snapshot below another, and deletes only from the oldest on. So if the chain stalls at the first new snapshot or a block later, a peer on the chunked store makes none either: it would have to delete those from before the upgrade.
Writing to the snapshot store without the manager should mend both. That has not been tried.

**Test.** `TestANeededValidatorGetsAStateAfterAnUpgradeFromAPeerOnIAVL` is marked as expected to fail.
