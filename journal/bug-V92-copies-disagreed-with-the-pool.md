# V92. Ethereum payments with a hash never reached a validator

Found by the internal test of other chains and their clients, 9 January 2027 (clients/4).

**How it showed.** On cosmos/evm v0.7, wallets sent to two RPC nodes by turns while their sentry restarted. Sixty blocks later 8 of 18 were pending in both EVM pools, in neither of CometBFT's mempools, and in no block.

**Cause.** Blocks are made from the application's pool, but only the copies in CometBFT's mempool are sent to peers, and the two went by different rules. Copies were rechecked by the ante handler in their order of arrival, which dropped a nonce that had come before its predecessor. The application yields a transaction once, and refused each later offer as `already known`.

**Fix.** The pool alone decides. An application may have `RecheckTx`, which package `appside` asks in the ante handler's place, and the example's says whether the transaction is pending. Its `CheckTx` says yes to one that is pending already, if the bytes are those that the pool would propose. Without that condition, one transaction in many wrappings could fill a mempool.
A pool that is full, or has just started, answers with the SDK's code for a full mempool. The node no longer takes that for a refusal, which would have let an old validator leave with a valid payment.

**Test.** `TestPaymentsThatComeByTwoNodesAllStayInTheMempool` on real nodes, `TestAnApplicationThatKnowsItsMempoolDecidesWhichCopiesStay` and `TestTheApplicationsWantOfRoomIsNoRefusal`.

**Cost.** A chain must copy the example's files again. `CheckTx` waits for the pool's own run of the ante handler, and rechecks no longer run that. Neither was measured.

**Not built.** To take the words `already known` for a yes in the library. They do not tell a pending transaction from one behind a gap, which would then keep the old set from leaving.
