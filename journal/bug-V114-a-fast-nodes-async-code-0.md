# V114. A fast node's async code 0 is lost with its two holders

**Found by** the internal test of the fixes for transactions, 9 January.

**How it showed.** A fast node answered `broadcast_tx_async` on a peer's receipt. Both vanished before a block, and the payment was lost.

**Cause.** An async call was content with a receipt on any node. The documents of 0.2.0 disagreed: the reference and the fault model said so, while check 6.6 excuses such a loss only for a standard node. The stronger promise stands.

**Fix.** That exception is gone, so `broadcast-waits-for` rules async calls too.

**Test.** `TestAFastNodesAsyncCodeZeroOutlivesItsTwoHolders` failed before. `TestCodeZeroIsHandedOnInEveryStage` and `TestCodeZeroOutlivesARiseInTheValidatorsPrice` used async to get a fast node's code 0 in a stall. Their entry node is now set to `"receipt"`, and they require what they did.

**Cost.** One run of each build, on three fast nodes and three shared cores, with `timeout_commit` at 500 ms:

| Async calls | Before | After |
|---|---|---|
| 40, each after the last one's answer: median | 10 ms | 531 ms |
| The same: blocks that passed | 1 | 40 |
| A batch of 10 | 28 ms | 422 ms |

A fast node that is behind now refuses them, and in a stall they end in an error. `"receipt"` brings the old answers back. The rehearsals' load makes no async call.

**Not changed.** `Running.Keep`, behind an Ethereum hash, takes a receipt on any node. No block can take a nonce that is ahead.
