# T93. A peer on IAVL makes no snapshot in a stall after an upgrade

Found by the internal test of the fixes of data, 9 January (data3/5).

**How it showed.** As [T89](bug-T89-no-snapshot-in-a-stall-after-an-upgrade.md), with every peer on IAVL.

**Cause.** Only the chunked store makes a snapshot between two intervals.

**What was rejected.** Calling the application's snapshot manager on IAVL was rejected, from reading `cosmossdk.io/store` v1.1.2. `HandleSnapshotHeight` lets pruning advance only over snapshots that are exactly one interval apart, and saves its list. One in between would stop the pruning for good.
The manager also makes no snapshot below another, and deletes only from the oldest on. So if the chain stalls at the first new snapshot or a block later, a peer on the chunked store makes none either: it would have to delete those from before the upgrade.

**Fix.** A stall's snapshot has a manager and a folder of its own, `data/extra-snapshot`, and the store's pruning is not told of it. So both stores make one, and none of the application's snapshots is ever deleted for it. It goes at the next start, or once the application has a usable one.
A snapshot that was dropped as damaged, as after a loss of power, no longer counts as held.

**Test.** `TestANeededValidatorGetsAStateAfterAnUpgradeFromAPeerOnIAVL` was marked as expected to fail. `TestANodeInAStallTriesAgainToMakeItsSnapshot` now puts its obstacle in the new folder.

**Cost.** In such a stall a node on IAVL exports its whole state once. `snapshots list` does not show that snapshot.
