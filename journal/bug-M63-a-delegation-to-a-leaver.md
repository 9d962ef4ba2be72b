# M63. A delegation to a stopped validator uses up the cap

**Found by** the second internal test of the module's fixes, 9 January (notices4/4).

**How it shows.** A validator with 300 of 1,000 stops cleanly during a plan, and is delegated 100. One with 200 stops, and the chain stalls at 500 of 767 until either returns. 0.2.0 goes on.

**Cause.** Stake that moves to the shed lies idle. Stake that moves to a leaver whose shedding was put off is seated, and counts against the cap.

**Tried.** Shedding a leaver in the block in which its offer outgrows the cap, and charging the cap for its seat alone. That passed this case, and failed `TestSheddingKeepsWithinItsCapWhileStakeMoves`, which holds the offer of the newly shed to the cap. It was removed rather than weaken the cap.

**Fix.** For leavers the cap is a share of the present stake, and no longer of that at approval too. What a silent leaver gains in the block that sheds it lies idle, unless it came from the seated. That also removed a clause of `Shedding.Seats`.

**Cost.** If the stake has grown, leavers can take more power away than the plan's `shed_allowance`. The seats are still what the cap leaves of a larger stake, so no fork is cheaper.

**Tests.** `TestADelegationToALeaverVoidsNoNotice`, which was marked, and `TestADelegationOfAnySizeToALeaverStallsNoLaterStop`.
