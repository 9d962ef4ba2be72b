# B12. An overlap seated keys that were rotated away or resigned, and failed renames

**Found by** an internal review.

**How it showed.** A key of both sets that its member rotated away, or resigned, came back as an overlap's seat. It was paid, and `may_leave` stayed false. Beside a set too large to scale, `may_leave` stayed false though nobody had a seat. And a rename ran out of gas in an overlap.

**Cause.** The seats were all of L's set but the convicted, and `may_leave` did not ask who had one. A rename looked up each voter of the last commit, of which a simulation has none.

**Fix.** One list of the unseated serves both the set and `may_leave`, which also asks whether there is room. A rename sees no votes.

**Weighed.** To strike such a key from the stored seats would lose its source, for late evidence.

**Cost.** Each such key is one fewer for the light clients that trust L's set. A staking key that is rotated on SDK 0.55 still keeps its seat.

**Tests.** `TestAKeyThatIsRotatedAwayOrResignsGetsNoSeatInTheOverlap`, `TestOldValidatorsMayLeaveASetThatHasNoRoomForAnOverlap` and `TestARenameTakesTheGasOfItsSimulationInAnOverlap`.
