# B102. A clean restart forgot the held quorum for the last block

**Found by** an internal review of 0.4.0, on real nodes.

**How it showed.** The new set was cut off just after the swap. All four old validators signed the last block and held it. Three left, and the fourth was restarted cleanly. When the cut healed, it had two of the four precommits, and no block came. Stock nodes would have committed that block.

**Cause.** The hold keeps precommits from consensus, and so from its log. Only next validators saved them, because the file was thought of as what a receipt promises, and not as what the hold owes.

**Fix.** Every node that holds anything writes `last_block.bin`, at every held height. One goroutine does so for all, and a next validator only waits for it.

- The file has votes that are held short of a quorum too, and a quorum whose block has not come. It is rewritten when they change, and no more once it has a quorum and the block. So 180 late precommits do not cause 180 writes of a large block.
- Nothing is written until an earlier life's file has been read back, or less could replace more.
- A stop writes it once more. A crash can still lose the votes of the last 5 ms and of one sync, which is less than the 2 s that CometBFT's log may lose of peers' votes.
- Every node removes the file once its block store has the block.

To write before each vote is relayed was weighed. It would put a sync on the path of every hop at the handoff, to close a window that the consensus log leaves open anyway.

**Tests.** These failed before: `TestAHeldQuorumOutlivesARestart`, on real CometBFT nodes that stop and start, `TestAQuorumIsOnDiskBeforeItsBlockComes`, `TestAStopSavesAVoteThatHasOnlyJustBeenHeld` and `TestAVoteThatIsHeldShortOfAQuorumIsInTheCopy`. The review's script and its control no longer show it.

**Cost.** Each node writes the held block once, beside the hold and not in its way. The file's format is the same.
