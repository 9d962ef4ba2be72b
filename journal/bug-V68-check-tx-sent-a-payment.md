# V68. On an EVM chain, `check_tx` sent the payment

Found by the internal test of adopters, January 2027 (adopters/11).

**How it showed.** Two transfers that were only checked were committed, one of them after code 1.

**Cause.** The node called the real `CheckTx`, and then tried to take the transaction out of the application's mempool. That had queued it without counting it, or had sent it on already.

**Fix.** An application with a mempool or a `CheckTxHandler` is asked only through its messages' checks and its ante handler.

**Test.** `TestAQuestionIsNeverShownToTheApplicationsMempool` failed before.

**Cost.** `check_tx` no longer shows what only that mempool or handler would refuse.
