# V174. The receipt of an Ethereum payment that waits timed out

**Found by** the internal test of the operator's tools, 9 January (tools8/5).

**How it showed.** `eth_getTransactionReceipt` for a payment whose nonce is ahead hung for 30 s, and then gave `request timed out` in place of null.

**Cause.** cosmos/evm tries again for 51 s while its pool has the hash, and the example asked it first.

**Fix.** The example searches first, and answers null if it is sure that no block has the hash.
The first fix did so only for a hash in the pool. cosmos/evm sleeps for 1.55 s over any other, so a wallet that waited for a replaced payment held up its websocket's other calls (fixes9/5).

**Test.** `TestTheReceiptOfAPaymentThatWaitsIsNull` and `TestTheReceiptOfAnUnknownPaymentIsNullAtOnce` failed before.

**Cost.** A client that asks just after sending now gets null, as on Ethereum, where the call used to wait for the block. Each receipt costs one more search, which was not measured. The sleep also hid that one node can be a block behind another, so adopters/3 can now fail its set-up, by asking a second node too soon. A node that is catching up can still time out.
