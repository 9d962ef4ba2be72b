# M25. The shed cap filled up again, until 4% signed alone

**Found by** the internal test of sources, January 2027 (sources/1).

**How it showed.** Two large validators in turn were shed and withdrew their stake. Three more stopped. The last, with 11% of what was still bonded, was the whole set.

**Cause.** The allowance was fixed at approval, and only stake that was still offered counted against it.

**Fix.** New shedding, with or without a plan, is also within the cap of what is offered now.

That alone leaves the same end by another order: one is shed, and then the *seated* withdraw. So `Shedding.Seats` never lets a withdrawal take the seats below what the cap leaves of the offer. The shed fill what is lacking, and no more. Their absence is excused, so they are neither paid nor jailed. Two promises conflict here, that only a heartbeat seats the shed again and that a fork needs 22.2%, and the second wins.

**Tests.** `TestStakeThatLeavesMakesNoRoomUnderTheShedCap`, `TestSheddingKeepsWithinItsCapWhileStakeMoves`, and `shed_within_the_cap` in `handoff/spec`, which fails without either rule.

**Cost.** The chain stalls once the dead hold 55.6% of the stake that is left, in whatever order that came about. Before, it ran on with a few signers. A filled seat also has turns to propose, which are missed.

| Also considered | Why not |
|---|---|
| Seat whole validators again | At the cap, one withdrawn coin could bring back a dead third. |
| Hold the update | Seats would outlast their stake, and a hold ends after `max_hold` anyway. |
| Keep the seats at the bound whatever moves | A delegation to the dead would seat them, though it takes nothing from behind the seats. |
| Count the newly shed in what the seats had been | `TestOneCoinDoesNotStallAChainThatHasJustReturnedToStaking` failed: the dead validator kept a seat of 1. |

The rehearsals' audit still fails any seat that comes back without a heartbeat. A scenario in which the seated withdraw that much would need it taught this rule.
