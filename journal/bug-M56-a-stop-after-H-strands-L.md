# M56. A clean stop between H and L stranded the chain, because an earlier leaver had its seat

**Found by** the internal test of the module's fixes, 9 January (chain3/2).

**How it showed.** One validator of 20% stopped early, and another after H. L never came. A regression of the fix for [N5](bug-N5-a-restart-costs-a-seat.md), never released.

**Cause.** L's set still had the first, and after H nothing told the second to stay.

**Fix.** Those who have given notice are shed once the gate is armed. If one has a seat at L all the same, for the cap or a late notice, the other nodes stay for L, for 40 s at most.

**Cost.** A validator that is restarting while the gate is armed loses its seat until its heartbeat, and with it the bonus for L.

**Tests.** `TestAnEarlyLeaverHasNoSeatAtL` and `TestBesideALeaverThatWasTooLateToBeShedTheRestStayForL`.
