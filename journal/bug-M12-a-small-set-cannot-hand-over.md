# M12. The gate stays shut if the first proposers are absent and the old set's power is under 100

**Found by** the internal test of known bugs, January 2027 (known/M12).

**How it showed.** With 11 of 16 running, no handoff came.

**Cause.** Early seats have a power of 1 each, and a hundredth of the old power together.

**Fix.** If early seats would have over a hundredth of the old power, each old power is multiplied by a million for that one block.

One seat beside the unscaled set was weighed first. It never lets under a third of the old power fork the chain. But in a set of four, one old validator and that seat could forge a header for a light client, and a set of one or two could not commit without it.

**What scaling touches.** The SDK reckons a penalty from the power in the vote or the evidence, so a missed block would have cost the whole stake. The module keeps the total of each scaled set, and scales back the votes and offences that have that total. A height would not do, since an export changes heights.
The audit divides such a set too, before it compares it with the source's.

**Cost.** Whoever reads CometBFT's set sees those powers for one block.

**Tests.** `TestAnOldSetOfLittlePowerHandsOverThoughTheFirstProposersAreAbsent`, `TestAnOffenceBesideEarlySeatsIsPunishedByTheStakeAndNotByTheScaledPower`, and `TestEarlySeatsHarmNoSourceWhateverFollowsThem` for cancellations and exports.
