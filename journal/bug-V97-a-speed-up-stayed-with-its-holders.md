# V97. On cosmos/evm v0.6, a speed-up never left its two holders

Found by the internal test of other chains and their clients, 9 January 2027 (clients/9).

**How it showed.** A validator passed over a cheap payment. Its replacement had a hash, and a minute later was only at the RPC node and its sentry.

**Cause.** The kind of [V92](bug-V92-copies-disagreed-with-the-pool.md). The replaced transaction passed each recheck and used up the nonce in the state for checks. So the replacement never entered CometBFT's mempool.

**Fix.** The example's `CheckTx` fails the recheck of what the pool no longer has. It passes what is pending there, if the only complaint is about its turn. It also withdraws what is replaced, as in [V93](bug-V93-a-cancelled-payment-ran.md).

**Test.** `TestAReplacementTakesThePlaceOfAPaymentEvenAtANodeThatIsCutOff`, on real nodes.

**Cost.** Each check decodes the transaction once more. A replacement is answered like any other payment, and so may wait for its block.
