# V19. A block that was half indexed stayed so, if the node next ran as another kind

Found by an internal tester of the operator's tools.

**How it showed.** A node was killed between CometBFT's two writes for a block, ran on as a stock or a fast node, and later became a standard one. It said for good that the block's payment was `not found up to height 33`.

**Cause.** A start looked for a block's transactions only among the last ten blocks, as if every earlier process had done so too.

**Fix.** A start checks every block that the index's note does not name, by the key that each transaction has under its height. The note is now kept up as blocks come, so that is a few.
A pruned block with no such key may have been empty or may be a hole, so the node speaks only for the blocks after it. Nor does it any longer call blocks pruned while it is still going through them.

**Tests.** `TestABlockThatWasHalfIndexedLongAgoIsMended` and `TestAHalfIndexedBlockThatIsPrunedIsNotSaidToBeSearched` failed before.

**Cost.** One small write for each block, four times a second at most. The first start on an index reads a little more of each block, and until it is through, a lookup that finds nothing says `catching up`.
A node that was pruned before it adopted this one says `earlier ones are pruned` where it said `not found up to`. It still finds what its index has.
