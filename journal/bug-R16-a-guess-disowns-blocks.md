# R16. The chain's own genesis file made a joined node disown its earlier blocks

**Found by** the internal test of upgrades and the operator's tools, 9 January 2027 (upgrades/5). The fix of R6 had made it.

**How it showed.** On a chain whose first height is 1000, a node joined and later repaired itself. Its operator put in the true genesis file, as the manual says. The node then served none of its blocks from before the repair, and its log advised deleting them.

**Cause.** While its genesis file is unverified, a node takes the first height to be 1. It wrote that guess on the shelved blocks, as if it knew.

**Fix.** A guess is noted as one. A verified file takes the blocks over if the node has come as far as they are. If it has begun again from that file, they are noted as a former chain's.

**Test.** `TestTheTrueGenesisFileKeepsAJoinersBlocksUnlessTheNodeHasBegunAgain`.

**Cost.** None.
