# T100. A node that got the next binary before its `halt-height` lost blocks, or started with neither

Found by [an internal review](internal-review-25.md#leads), and the internal test of the operator's tools, 9 January (operator5/1).

**How it showed.** A full node that was restored from before the upgrade fetched a recent state, and lacked 80 blocks for good. One that changed binaries before the chain did fetched a state in vain, and exited. The former binary then refused to fetch one for a day.

**Cause.** The next binary migrates the module in its first block, wherever that is, and so gets a wrong app hash. That repair heeded `pruning`, but not `min-retain-blocks`. And the one refetch of a day was counted for the home, whichever binary had used it.

**Fix.** If the refuted block is no later than an upgrade that the node knows of, a node that is to keep its blocks exits, and says to roll back and run the former binary. The day's refetch is counted by the program's hash, in `data/refetched-by`, which 0.2.0 does not read.

**Test.** `TestANodeThatGotTheNextProgramTooSoonGoesOnWithTheFormer` failed before. `TestAFullNodeThatGotTheNextProgramTooSoonKeepsEveryBlock` has the other half. Both run 0.2.0.

**Cost.** Such a full node needs its operator, where it used to come back by itself with a gap.
