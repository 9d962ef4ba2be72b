# B28. On SDK 0.55, a staker that rotated its key could not be reported

**Found by** an internal review, January 2027.

**How it showed.** A staker signed twice, and rotated its key before a handoff to state-synced stock nodes. Its report was refused with `the chain knows no validator`, and it kept its stake.

**Cause.** The module left it to x/slashing to keep the keys that leave while staking is in power. On SDK 0.55 a rotation deletes the old one there.

**Fix.** If staking still has a validator that answers for the address, the key is taken from the set of the offence's height.

**What else was weighed.** Keeping the key as it leaves the set misses a validator that rotates after it has left, and rotations from before the upgrade.

**Cost.** By naming such a key, a stranger can have a node read up to 1,024 records before the signatures are checked, as the `PastValidators` query can. No node passes that transaction on.

**Test.** `TestAKeyThatRotatedUnderStakingCanBeReported`, on SDK 0.55, which failed before.
