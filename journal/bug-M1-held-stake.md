# M1. During a held update a validator could sign twice unslashed

**How it showed.** A validator moved its stake to one that runs no node, which caused a hold, and signed twice at full power. The moved stake lost nothing, and a bystander lost 40%.

**Cause.** x/evidence slashes only stake that was there two blocks before the offence. A hold keeps the seat for an hour.

**Fix.** The module keeps the heights of each hold of staking's updates, for twice the age of evidence, and dates an offence within one by the hold's beginning. x/slashing cannot be given another height, since its hooks would record the slash under it. So for downtime it is given no more power than the validator still has, and those who stay pay their own share alone.

**Tests.** `TestTheStakeBehindASeatAnswersForItWhileAnUpdateIsHeld`, and the other three in `x/changeover/holds_test.go`.

**Cost.** New fields in the state. Someone who delegates and leaves within a hold, before the offence, is slashed too. The stored evidence has the earlier height.

Moved stake is free one unbonding period after it moved, and not after the offence. So evidence that is held back until the last hour of its life can still miss it, where on a stock chain that is the last two blocks. Ended holds are not exported, since CometBFT takes no evidence from before a restart.

A hold that an earlier release began has no first height. At first every offence up to its end was dated at the chain's start, and stake that had left before the offence lost 5%. It is now taken to begin with the upgrade
(`TestAHoldFromBeforeItsHeightWasRecordedBackdatesNoEarlierOffence`). Stake that left between its true beginning and the upgrade escapes, as under that release, so it is still better not to upgrade during a hold.
