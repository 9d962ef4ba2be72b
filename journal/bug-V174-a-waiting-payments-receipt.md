# V174. The receipt of an Ethereum payment that waits timed out (open in part)

**Found by** the internal test of the operator's tools, 9 January (tools8/5), and the rest by that of the fixes for Ethereum and disks (fixes9/5).

**How it showed.** `eth_getTransactionReceipt` for a payment whose nonce is ahead hung for 30 s, and then gave `request timed out` in place of null.

**Cause.** cosmos/evm tries again for 51 s while its pool has the hash, and the example asked it first.

**Fix.** For a hash that the pool has, the example searches first, and answers null if it is sure that no block has it. A pending one first gets 1.5 s for its block.

**Test.** `TestTheReceiptOfAPaymentThatWaitsIsNull` failed before.

**Cost.** A client that asks just after sending can now get null, as on Ethereum, where the call used to wait for the block. A node that is catching up can still time out.

**Still open.** cosmos/evm sleeps for 1.55 s over any other hash, and serves a websocket's calls one at a time. So a wallet that waits for a replaced payment holds up its socket. `TestTheReceiptOfAnUnknownPaymentIsNullAtOnce` is marked.

**What failed on the way.** The first fix answered a pending payment at once. A second node then gave null for a receipt that the first had just shown, so adopters/3 failed its set-up.
Searching first for every hash ended the delay that is left. It was undone, since by reading that sleep covers a block that is on its way in the same manner.
