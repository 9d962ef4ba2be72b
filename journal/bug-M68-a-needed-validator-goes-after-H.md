# M68. A validator that L needed stopped at once after H

**Found by** the internal test of holds and notices, 9 January (record5/3).

**How it showed.** One of 28% was shed when the gate armed. One of 25% stopped just after H, and L never came.

**Cause.** After H a node was told to stay only beside a seated leaver.

**Fix.** It is also told to stay if the rest of L's set has no live quorum.

**Test.** `TestAValidatorThatLNeedsStaysForIt`.

**Cost.** Its stop takes until L, or 40 s.

Two that stopped together still both went, until [M91](bug-M91-two-stops-after-H.md).
