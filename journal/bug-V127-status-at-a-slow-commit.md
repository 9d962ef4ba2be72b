# V127. On slow disks every node of a healthy chain said that it was catching up

**Found by** the internal test of the fixes to answers, 9 January 2027 (answers5/1). With 2 s added to each sync, three standard validators all said `catching_up: true` in 48 of 180 rounds, though they answered every query.

**Cause.** [V121](bug-V121-the-state-before-a-stall.md)'s fix added a refusal and a wait for a node at the tip. `/status` waited only if the node was not at the tip, so it had the refusal alone.

**Fix.** `/status` leaves it to `Tip.Settled` whether to wait, as queries do.

**Test.** `TestStatusWaitsForTheQuorumOnABlockThatWasSlowToCommit`, on real processes, failed before.

**Cost.** In a stall at a block that no quorum has signed, `/status` can be held until 7 s after the node's commit.

**Left as it is.** A lookup by `tx` or `GetTx` that finds nothing in that time is refused at once. It is not denied.
