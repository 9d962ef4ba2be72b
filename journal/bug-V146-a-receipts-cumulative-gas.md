# V146. A receipt's cumulative gas was only its own

Found by the internal test of transactions, 9 January 2027 (txs5/6).

**How it showed.** Three transfers shared a block. By hash, each receipt had a `cumulativeGasUsed` of 21,000. `eth_getBlockReceipts` was right.

**Cause.** cosmos/evm makes that receipt from a list of one message.

**Fix.** `examples/evm/receipts.go` takes the number from the block's receipts.

**Test.** `TestEthereumClientsGetRightAnswersBeforeAnyHandoff/cumulative_gas`.

**Cost.** Unless its transaction is the block's first, a receipt needs all of that block's. The totals of 64 blocks are kept, and calls for one block share one reading. The time was not measured.
