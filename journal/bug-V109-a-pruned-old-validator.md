# V109. An old validator that had pruned the handoff forgot that it was one

**Found by** the internal test of the fixes for transactions, 9 January.

**How it showed.** Two old validators that kept 40 blocks restarted 80 s after the handoff. One gave code 0 on the other's receipt. Both then went, and the payment was lost.

**Cause.** The fix of [V104](bug-V104-a-restart-forgot-the-old-seat.md) fell back on the set of the node's first block, which was by then the new set.

**Fix.** A node that lacks blocks of the last ten minutes takes itself to have served, if it knows of any signature by its key. Full nodes that prune, or have just joined, so still give receipts. A node that has lost both those blocks and its record of signing cannot be told from them.

**Test.** `TestRestartedOldValidatorsGiveNoCodeZeroByThemselves`, with the handoff pruned.

**Cost.** A former validator that keeps under ten minutes of blocks gives no receipt for ten minutes after each start, and its own answers wait for the block.
