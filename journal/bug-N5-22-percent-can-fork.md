# N5. Once a third has left on its notices, 22% of the stake can fork the chain (open)

**Fixed for silence, and open for signed departures.** By default [only a notice sheds](shedding-on-notice.md), and nobody is passed over. The bound below still holds for validators that sign their own leaving, and for a plan that sets `shed_after`.
An unmodified chain is no better: an operator that withdraws its own stake is jailed at once, with all its delegators' power, and no cap applies. The marked case is "a third has left on its notice". The rest of this entry is as of 0.3.0.

**Found by** a review of the known issues. It had been listed as an assumption, though the promises say a third.

**How it shows.** A third is silent for ten minutes during a plan, and is shed. A holder of 23% then has over a third of the seats.

**Two promises conflict.** The safety checks must hold with under a third of the stake dishonest, and old validators who leave early must not stop the handoff.

Let a share *x* leave, and let seats follow stake. Those who stay must be a quorum, so all seats together are under 3/2 × (1 − *x*). An unmodified light client takes any header that a third of the seats have signed, which is under (1 − *x*)/2.
That is below a third as soon as *x* is above a third, whatever the rule for shedding. With the default *x* is 5/9, which gives 2/9. Nor can the chain tell a validator that has left from one that an attacker has silenced.

A second reader accepted that for the worst case only. The code reaches 2/9 once a third has left, where the bound still allows a third, and the proof does not cover passing over. Shedding no more than a quorum needs is left to try.

**Weighed, and not built.** A quarter of each shed seat could stay in the set, under a key that nobody holds. Two quorums would then always share a third of the stake, so full nodes could not be split by less.
Light clients would still be fooled by 22.2%, that seat's turns to propose would all time out, and checks 1.6 and 5.2 allow no such key.

**Why the default stays.** With `shed_cap` at 0/1 the bound is a third, and the brief's early leavers stall the chain for good. Each plan can choose that.

**Test.** `TestUnderAThirdOfTheStakeNeverHasAThirdOfTheSeats` is marked. `TestHalfOfTheOldSetCanStopWithinSeconds` holds the other promise.
