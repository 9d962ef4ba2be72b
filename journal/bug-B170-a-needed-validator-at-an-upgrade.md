# B170. A needed validator that has executed an upgrade's block cannot repair itself (open)

**Found by** [an internal review](internal-review-36.md) of 0.4.0, on real nodes, three times in three.

**How it shows.** One of four equal validators is away at an upgrade. Another executes the upgrade's block U, and then finds `state.db` damaged. With either binary it waits for two blocks after U, which need its own vote. The chain stalls until the fourth returns. Seven blocks later, the same damage costs 9 s.

**Cause.** `readFacts` takes the lowest acceptable state from `upgraded` in the trust anchor, whichever binary runs. `checkChainIsPastLowest` then wants U+1 and U+2.

**Not fixed,** and nothing was tried yet. To need no operator, take the state of U-1, which header U proves, and execute U.

**Test.** `TestANeededValidatorThatHasExecutedAnUpgradesBlockRepairsItself` is marked as expected to fail.
