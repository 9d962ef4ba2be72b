# C67. A courier was stuck behind its own cheap transaction

Found by the internal check of clients' records, January 2027 (record3/5).

**How it showed.** A new set asked twice the courier's `gas_price`, and its endpoints did not. They took its transaction, no block did, and no risk was shown. The operator raised the price and restarted the courier, and still nothing arrived.

**Cause.** No mempool lets a transaction be replaced, and this one was valid for ever. All later ones waited behind its sequence.

**Fix.** A courier's transactions have a `timeout_height`, 100 blocks ahead. Each that is seen in no block doubles that, up to 1,600, so that a long queue in an unmodified mempool does not outlast them all.
Once blocks have passed one over for a minute, the account shows `refused`. The rescue could not show it, since it takes its own waiting transaction for a rival's.
Replacement by fee in our pool was rejected, since the counterparties' nodes are unmodified. So was a timeout by the clock, which SDKs before 0.53 cannot decode.

**Test.** `TestATransactionThatNoBlockTakesFreesItsSequence` failed before.

**Cost.** One more query for each transaction. One that a courier of 0.2.0 has left waits until its packet is settled or the endpoints that hold it restart.
