# V128. Simulations waited four blocks for a quorum that had gone

**Found by** the internal test of the fixes to answers, 9 January 2027 (answers5/2). Unmodified validators had 30% of the power, and one of ours with 5% was killed. For four blocks, each simulation waited for the next block, or was refused after 8 s.

**Cause.** [J32](bug-J32-before-the-next-block.md)'s fix held simulations if a quorum had signed any of the last four outcomes. That allows for blocks that overtake their signatures, but took no account of how long a block had waited for them.

**Fix.** Once the next header vouches for a block that had gone unsigned for over a second, simulations stop waiting until a quorum signs again. The header shows that the node's outcome was right, so the quorum was missing.

**Test.** `TestAQuorumThatHadTimeAndDidNotComeIsNotWaitedForAgain` failed before.

**Cost.** The first unsigned block still holds simulations, and refuses them after 8 s while `/status` says that the node is not catching up. Until the next header, the node cannot tell a lost quorum from its own wrong execution, so it waits.
From the second block on, simulations are unchecked, as they are behind unmodified nodes. That is J32's open part, which now begins up to three blocks sooner.
