# M91. Two clean stops just after H kept L from being made

**Found by** the internal test of the module's latest fixes, 9 January (chain5/7).

**How it showed.** Two validators of 25% were stopped together after H. Both went at once, and L never came.

**Cause.** After H no notice is taken, and the fix for [M68](bug-M68-a-needed-validator-goes-after-H.md) judged each stop as if it were the only one.

**Fix.** Between H and L, every member of L's set is told to stay.

**Test.** `TestTwoThatStopTogetherAfterHBothStayForL`. `TestAnEarlyLeaverHasNoSeatAtL` took another's leave to go as its sign, and now reads L's set.

**Cost.** A stop between H and L takes until L, and 40 s if L waits that long for the new set. A shorter time would let both go while L waits.
