# M75. Coins in the pool that were nobody's stake kept `bond_denom` from being set back

**Found by** reading, in an internal test of 9 January. The test below then showed it.

**How it showed.** The pool was 1,000 units short, and held 10^18 units of a third coin. The true coin was called stranded, so no plan was taken.

**Cause.** Any larger amount of another coin counted, however little the pool lacked.

**Fix.** The stake is stranded only if the pool also covers under half of it. Bonded units are still compared, since staking counts a unit of either coin as one token.

**Test.** `TestCoinsInThePoolThatAreNobodysStakeDoNotMakeItStranded`.

**Cost.** None.
