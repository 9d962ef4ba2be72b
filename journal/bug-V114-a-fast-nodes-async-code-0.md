# V114. A fast node's async code 0 is lost with its two holders (open)

**Found by** the internal test of the fixes for transactions, 9 January.

**How it shows.** A fast node answers `broadcast_tx_async` on a peer's receipt. If both vanish before a block, the payment is lost. Check 6.6 excuses that only for a standard node. It had been reworded to excuse any receipt, and has its former words again.

**Cause.** An async call is content with a receipt on any node.

**What was considered.** Nothing was built. To wait for the block would end the loss. But a client that sends by async, as the documents allow, would then get one transaction a block.

**Test.** `TestAFastNodesAsyncCodeZeroOutlivesItsTwoHolders` is marked.
