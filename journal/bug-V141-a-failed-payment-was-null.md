# V141. An Ethereum payment that failed was null for good

Found by the internal test of clients, 9 January 2027 (clients5/6).

**How it showed.** A payment to a module's address used its nonce and paid its fee. On cosmos/evm v0.7 it and its receipt were `null`. On v0.6 nobody could read its block.

**Cause.** cosmos/evm passes over a transaction that fails outside the EVM, unless its log has certain words. If it has them, the server looks for logs in a result with no data, and fails. The chain also leaves such a transaction out when it numbers a block's.

**Fix.** `examples/evm/failures.go` is the server's client of the node. Whatever passed the ante handler and then failed gets those words and an empty response, and so a receipt with status 0. The block's transactions and logs are numbered again, in results, searches and subscriptions alike. Nothing that is stored changes, so old blocks are mended too.

**Test.** `TestEthereumClientsGetRightAnswersBeforeAnyHandoff/failed_payment`.

**Cost.** A search or a subscription reads the block's results. Those of 16 blocks are kept in memory. In a block with such a failure, later transactions have a higher `transactionIndex` than before.

**Not built.** An error in place of the `null`. A wallet would still never learn that its payment had failed.
