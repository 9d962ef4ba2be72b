# V93. A cancelled Ethereum payment ran, and its cancellation was lost

Found by the internal test of other chains and their clients, 9 January 2027 (clients/5).

**How it showed.** On cosmos/evm v0.7, five wallets paid and cancelled while their RPC nodes were cut off. Once the sentry was back, all five payments ran.

**Cause.** That of [V92](bug-V92-copies-disagreed-with-the-pool.md). The replaced transaction's copy passed each recheck, and made its replacement's fail.

**Fix.** V92's is not enough, since a node that is cut off has no rechecks, and sends its whole mempool to the first peer that comes back. So the example notices a replacement as it is made, calls the new `Running.Withdraw` for the old transaction, and offers the new one at once.

**Test.** `TestAReplacementTakesThePlaceOfAPaymentEvenAtANodeThatIsCutOff` on real nodes, and `TestWhatIsWithdrawnCanBeOfferedAgain`.

**Cost.** The node reads one more private field of CometBFT's, the mempool's cache.

**What is left.** As on Ethereum, a payment that reaches a proposer before its cancellation may run. Both stay on the disks, since both had a hash, and a holder that restarts offers them in their order, in one round.
