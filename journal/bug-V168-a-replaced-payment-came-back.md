# V168. A replaced Ethereum payment came back when its replacement was dropped

Found by the internal test of clients' records, 9 January 2027 (record8/1).

**How it showed.** A wallet queued nonce 1, and replaced it. Every pool had only the replacement. Then nonce 0 left too little for that, and the replaced payment ran, on cosmos/evm v0.6 and v0.7. There was no fault.

**Cause.** Nothing ended a replaced transaction's custody. Both holders offered it every 8 s for an hour, and only the replacement's presence in the EVM's pool kept it out.

**Fix.** When the pool puts one transaction in another's place, the example calls `Running.Replace`, before any hash or receipt goes. The replacement takes over the old entry's promise, even at a node that had it only by gossip, so each holder always has one of the two.
The log gets the replacement, and after that sync a record that undoes the old one. Nothing changes if the replacement finds no room, or if validators are known to take only the old one.
The example also looks for a rival at an account's very next nonce, where one may be queued and not yet promoted.

**Test.** `TestAReplacedPaymentIsNotRevivedWhenItsReplacementIsDropped` failed before on both versions. It also restarts both holders, and requires a payment to run if no pool took its replacement. `make evm-test` has it. `TestAReplacementTakesOverAPromiseOnDiskToo` and the two beside it are in CI.

**Cost.** A second sync for a write that has a replacement, and a copy of the list of an account's waiting transactions for each new one. Neither was measured. `data/accepted-txs` has a new mark, `D`, which 0.2.0 passes over. A client that still waits for the old one's hash gets an error.

**Not built.** Custody could compare nonces and prices itself. But a dear payment that has become unaffordable would then end a cheaper one that was accepted later, and nodes do not agree on which came first. So only a pool's own act counts.
That leaves to [V147](bug-V147-a-replaced-payment-runs.md) a payment that was out of the pool when its replacement came, as beyond an account's queue of 64, or that a peer sends again afterwards. Those are by reading, and were not run.
