# B2. Validators with no power slowed every block of a consumer

**Found by** an internal review.

**How it showed.** With 7,000 validators of one micro-coin each, an empty block's CPU time rose from 52 to 353 ms.

**Cause.** `community.Stakers` used `IterateBondedValidatorsByPower`, which decodes the whole index until it has found `max_validators` bonded ones. A provider's source calls it in every block, and a list does while a rotation waits.

**Fix.** It walks the last powers, as the staking source does. To stop at the first validator with no power would also do, but rests on the index's order and on the power reduction.

**Cost.** None.

**Test.** `TestDustValidatorsAddNothingToABlock`, under each source.
