# V89. After a speed-up, the pending nonce was too high

Found by the internal test of other chains and their clients, 9 January 2027 (clients/1).

**How it showed.** On cosmos/evm v0.7, ethers paid with nonce 0, sped that up, and was given 2 for its next payment, which never ran.

**Cause.** cosmos/evm adds one for each of the sender's transactions in the first page of `unconfirmed_txs`. That had the replaced one too, and nonces that were ahead.

**Fix.** The example's `nonces.go` answers from the committed nonce and the EVM's pool. That also ends the limit of one page, by which the answer was too low behind 30 transactions.

**Test.** `TestAReplacementTakesThePlaceOfAPaymentEvenAtANodeThatIsCutOff` and `TestPaymentsThatComeByTwoNodesAllStayInTheMempool` ask for it, on real nodes.

**Cost.** One more file for a chain to copy.
