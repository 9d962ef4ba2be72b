# T55. After `rollback --hard`, `/block_results` gave the wrong execution again

Found by an internal tester of operators' commands. A node had executed a block wrongly, and was mended and rolled back with `--hard`. From when it had stored that block again until it had executed it,
`/block_results` showed a failed payment with code 0 and its events. If the node halted at that block, it did so for good.

**Cause.** CometBFT's rollback leaves the results in `state.db`, and the route is bounded only by the block store's height.

**Fix.** The RPC is shown no results above the last block whose commit has begun. CometBFT saves a block's results just before that, so they are served as early as they were.
The old ones are not deleted, since the index, the archive and the snapshots find by them what to take back.

**Test.** `TestAWrongExecutionsResultsAreNotServedAfterAHardRollback` failed before, on both kinds of node.

**Cost.** None.
