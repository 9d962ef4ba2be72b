# M63. A delegation to a stopped validator uses up the cap

**Found by** the second internal test of the module's fixes, 9 January (notices4/4).

**How it shows.** A validator with 300 of 1,000 stops cleanly during a plan, and is delegated 100. One with 200 stops, and the chain stalls at 500 of 767 until either returns. 0.2.0 goes on. It is open.

**Cause.** Stake that moves to the shed lies idle. Stake that moves to a leaver whose shedding was put off is seated, and counts against the cap.

**Tried.** Shedding a leaver in the block in which its offer outgrows the cap, and charging the cap for its seat alone. That passed this case, and failed `TestSheddingKeepsWithinItsCapWhileStakeMoves`, which holds the offer of the newly shed to the cap. It was removed rather than weaken the cap.

**Left to try.** Keep a leaver's seat from growing while its notice stands. A redelegation to it must not shrink the seats past the cap.

**Test.** `TestADelegationToALeaverVoidsNoNotice` is marked.
