# M82. A shed validator whose clock was 16 s slow was not seated again

**Found by** reading, in an internal test of 9 January. The test below then showed it.

**How it showed.** It sent no heartbeat, though its votes would have counted.

**Cause.** Every heartbeat had [the gate's bounds on the clock](bug-H2-fast-clocks-pass-the-gate.md), which keep a whole new set within the tolerance of each other.

**Fix.** The chain tells a validator when its heartbeat counts for its own seat alone. The bound is then three-quarters of the tolerance, 45 s, either way.

**Test.** `TestAShedValidatorReturnsWithAnyClockOnWhichItsVotesCount` and `TestAHeartbeatThatOpensNoGateIsToldApart`. The first has the old refusal beside the new answer.

**Cost.** A member of the planned set keeps the gate's bounds, since one heartbeat serves both. Its log says to check the clock.
