# V46. One late block ends a stopping node's handing on (open)

Found by [a check of the promises from outside](internal-review-18.md). It breaks D19, 4.2 and 5.4.

**How it showed.** In `full-mempools.toml`, an old validator said that it might leave, gave a yes, and was stopped 1.7 s later. One new validator was restarting, so that height took a second round. The node was gone in 0.3 s, and the payment is in no block.
With one new validator of four down as the old set left, 16 yeses were lost, and with all up none was: one run each, at twice the load that the blocks hold.

**Cause.** [V6's fix](bug-V6-nothing-passed-on.md) stops waiting once a block is overdue, and one absent proposer makes it so. Its one sending went to full peers, which dropped it.

**No fix has been tried.** To wait out the 8 s is one condition less. But every node with a waiting payment would then take that long to stop in a halt, as at an upgrade, and it saves `carried-txs` only afterwards. What peers refuse for all of the 8 s would still be lost.

**Test.** `TestOneLateBlockDoesNotEndTheHandingOn`, which is expected to fail.
