# M90. A node with no seat could not take its heartbeat back

**Fixed.** The chain takes a notice from any awaited validator whose heartbeat counts, with or without a plan. The notice withdraws that heartbeat, from the gate's count too.
Free transactions at most double, since each such notice needs a heartbeat before it. A ready newcomer's clean stop now waits for its notice's block, as a seated validator's does.
A validator that is seated already, with no plan pending, still gives none, as on any chain. The test is unmarked, and `TestANewcomerWithdrawsItsHeartbeatOnceWithNoPlanPending` is new.

**Found by** reading, in the internal test of holds and notices, 9 January. It was then shown in the module's tests, and not on real nodes.

**How it shows.** An update is held for two validators. One, a newcomer, sends a heartbeat and stops cleanly. Within `heartbeat_life` the hold ends, the newcomer is seated, and the chain stalls until it returns.
With no plan pending, the same holds for a shed validator that stops just after its heartbeat.

**Cause.** The chain takes a notice only from the seated, and only during a plan. So to the chain this stop is a crash.

**Tried.** [M89](bug-M89-seated-after-its-stop.md) keeps a node until its first heartbeat has landed. That helps only if that heartbeat gains the seat.

**Left to try.** Take a notice from anyone who is awaited. That changes the gate's count and the bound on free transactions, and was not built.

**Test.** `TestNoUpdateCountsOnANewcomerThatHasStopped` is marked.
