# T89. After an upgrade, a needed validator on IAVL got no state until the next snapshot

Found by the internal test of the fixes of data, 9 January (data3/5).

**How it showed.** It lost its databases 15 blocks after an upgrade. Its peer had only a snapshot from before that, and the next needed blocks. The chain stayed stalled.

**Cause.** A node on the chunked store makes a snapshot in a stall, but not if it has a provable one, or every block. Neither is of use across an upgrade.

**Fix.** It counts neither then. It also goes on looking for as long as it runs, since it learns of an upgrade only with its first block. It used to delete all of its snapshots first. It now does so only if all are too late to be proven, so those from before the upgrade stay.

**Test.** `TestANeededValidatorOnIAVLGetsAStateBeforeTheFirstSnapshotAfterAnUpgrade` failed before.

**Cost.** One more snapshot after an upgrade, if a block then takes over 5 s. [T93](bug-T93-no-snapshot-from-iavl-in-a-stall.md) is what is left.
