# M77. A crash beside a validator that has stopped stalls the chain (open)

**Found by** the internal test of the module's fixes, 9 January. 0.2.0 went on, since it shed at every notice.

**How it shows.** Of 30, 25, 25 and 20, the last stops cleanly during a plan. One of 25 crashes within `shed_after`, and no block comes until either returns.

**Cause.** The leaver keeps its seat, so that [a restart costs nothing](bug-N5-a-restart-costs-a-seat.md).

**No rule serves both.** A stalled chain changes no seat, so the leaver's seat *s* is chosen before the crash, when two futures look alike:

| Then | The chain goes on only if |
|---|---|
| The leaver stays away, and one of 25 crashes | 55 > 2/3 × (80 + *s*), so *s* ≤ 2 |
| The leaver is back soon, and the one of 30 has crashed meanwhile | 50 + *s* > 2/3 × (80 + *s*), so *s* ≥ 11 |

An unmodified chain stalls in the first and survives the second, and so does this one. 0.2.0 did the reverse. Shedding also [lowers the price of a fork](bug-N5-22-percent-can-fork.md).

**Weighed, and not built.** Some sets have no such second future, as five equal validators have none. To find them is a subset sum, and there every restart would cost a seat again. To shed after a minute only moves the race.

**Test.** `TestACrashBesideALeaverStallsNoChainThatCouldHaveGoneOn` has both futures, and the first is marked.
