# M24. One parameter freed the old stake, and the offence was dropped

**Found by** the internal test of sources, January 2027 (sources/7).

**How it showed.** Stakers changed `bond_denom` before the changeover had settled. An old validator's double-sign then cost it nothing, even once the coin was changed back.

**Cause.** A slash burns the present coin, which the pool lacked. The guard did not look at that parameter, and a failed punishment was only logged.

**Fix.** No message changes `bond_denom` until the changeover has settled, unless that mends it. A plan is refused while the pool lacks the coin, or one proposal could change it and then plan.

An offence whose punishment fails or panics is stored, exported, and tried again until its evidence expires. Each block tries one, in turn. Its key is convicted at once. The exception is a validator that staking has forgotten: it has no stake left, and whoever registers its key next is not the offender.

**Tests.** `TestTheStakingCoinCannotBeChangedFromUnderTheOldStake`, `TestAnOffenceWhosePunishmentFailsIsPunishedOnceItCanBe`.

**Cost.** A new prefix in the store, and `unpunished` in the genesis state. A chain cannot change its staking coin during a changeover.

The first fix asked that the pool cover all the bonded tokens. The internal test of these fixes (chain2/2) delegated one unit of the other coin, after which neither coin did: the parameter could not be set back, and no plan was taken. The stake is now stranded only if the pool also has more of another coin. `TestTheStakingCoinCanBeSetBackThoughSomeOfTheOtherIsBonded`.
