# A2. A wrapped staking module halted the chain at the swap

**How it showed.** A staking module that seats fewer validators than it bonds passed every check. The swap then removed a validator that CometBFT never had, and every node stopped on a committed block. A cap on power was dropped in silence.

**Cause.** The module took staking's record for CometBFT's set, and never compared the two.

**Fix.** Each header has the answer. The upgrade fails unless `NextValidatorsHash` is the hash of staking's record. Every later block checks the module's own copy too, and while that differs nothing is swapped or updated, and the alarm is raised. The conformance test applies the dropped updates to a set of their own, and requires it to be the module's.

**Tests.** `TestAChainWhoseStakingSeatsFewerThanItBondsIsNotHaltedByTheSwap`, `TestAStakingModuleThatReturnsOtherPowersThanItRecordsDoesNotConform`, `TestNothingIsSwappedWhileCometBFTHasAnotherSetThanTheModule`.

**Cost.** One hash of the set in each block. A refused upgrade is a halt, until operators skip it with the old binary.

A plan is not refused for this, since a simulation has the last block's header, which may rightly name another set. A wrapper whose rule changes nothing at the upgrade or in the conformance test is not found: its rule is dropped, and nothing halts.
