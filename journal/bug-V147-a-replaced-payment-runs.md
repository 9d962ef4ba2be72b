# V147. A replaced Ethereum payment runs (open)

Found by the internal test of the EVM example, 9 January 2027 (evm5/1).

**How it showed.** 80 wallets each sent nonce 1 to a node, replaced it there, got that hash, and then sent nonce 0 to the validator. The replaced payment ran for 25 of them on cosmos/evm v0.7, and for 5 on v0.6. On v0.6 it also did when nonce 0 went to the same node. It did not if four blocks passed first.

**Cause.** Inferred, and not traced. The second holder's receipt says that the replacement is on its disk. It reaches that holder's EVM pool only with custody's next offer, and nonce 0 promotes the old one before that.

**Open.** No fix was tried, for lack of time. The second holder could offer a transaction to its application before it gives the receipt.

**Test.** `TestAReplacedPaymentDoesNotRun`, marked as expected to fail. `make evm-test` runs it, on v0.7 only. On v0.6 it showed the bug in a run with blocks of 300 ms, but not in two minutes with blocks of 2 s.
