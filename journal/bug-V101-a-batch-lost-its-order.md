# V101. A batch's payment overtook the one that funded it

**Found by** [an internal review](internal-review-25.md#leads), by reading. The fix of [V71](bug-V71-an-early-payment-blocks-a-websocket.md) had made it.

**How it showed.** On a real node, the payment failed in its block for want of funds, though the batch had listed it after its funding.

**Cause.** At its first gap, a batch was sorted by sequence, whatever the account.

**Fix.** A transaction now moves only to just before a later one of its own account. The whole sort is left for a predecessor that has not come in 2 s, since two batches may be waiting for each other. [V112](bug-V112-a-predecessor-overtakes-its-funding.md) narrowed both.

**Test.** `TestABatchKeepsAPaymentAfterTheOneThatFundsIt` fails without it.

**Cost.** Batches that do wait for each other take 2 s longer.
