# V140. The latest block's receipts had the next block's logs

Found by the internal test of clients, 9 January 2027 (clients5/5).

**How it showed.** A client polled `eth_getBlockReceipts("latest")`. At over half of all blocks, one answer had the logs of the next block. Both versions of cosmos/evm did it.

**Cause.** cosmos/evm looks "latest" up for the block, and again for its results.

**Fix.** `examples/evm/tags.go` turns the tag into a number first.

**Test.** `TestEthereumClientsGetRightAnswersBeforeAnyHandoff/latest_receipts`.
