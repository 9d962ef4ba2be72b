# V147. A replaced Ethereum payment runs

**Closed after 0.3.0:** [a hash now waits for its block](an-ethereum-hash-waits-for-its-block.md). The rest tells how it stood before.

Found by the internal test of the EVM example, 9 January 2027 (evm5/1).

**How it showed.** 80 wallets each sent nonce 1 to a node, replaced it there, got that hash, and then sent nonce 0 to the validator. The replaced payment ran for 25 of them on cosmos/evm v0.7, and for 5 on v0.6. On v0.6 it also did when nonce 0 went to the same node. It did not if four blocks passed first.

**Cause.** A node gave its receipt for what a configured peer owes once that was on its disk. Its application saw it only with custody's next offer, and nonce 0 promoted the old one before that. On both versions, the validator's `txpool_contentFrom` still showed the old payment after the wallet had its replacement's hash.

**Fix.** A transaction with no signature of the SDK's is offered to the application before the receipt goes. A refusal costs no receipt, since v0.6 refuses what it queues.

**Test.** `TestAReplacementIsInTheSecondHoldersPoolBeforeItHasItsHash` failed before on both versions. `TestAReplacedPaymentDoesNotRun`, the wallets' race, failed on v0.7, and now runs on both. `make evm-test` has those. `TestWhatMayReplaceAnotherIsOfferedBeforeItsReceipt` is in CI.

**Cost.** An Ethereum hash waits for the peer's `CheckTx` too, as any other code 0 does. That was not measured.

**Still open.** A proposer may have the old payment, and not its replacement. It was down or cut off, and another peer gave the receipt, or it gave that itself while it was starting or had no room.
Or, by reading, the old payment was out of its pool when the replacement came, and [custody still has both](bug-V168-a-replaced-payment-came-back.md).
A proposer that missed the replacement cannot do better. In one run the wallet's node vanishes after the first hash, and the payment must run. In another it vanishes after the second, of which the proposer has heard nothing. The two look the same to it.
The wallet's node could only withhold a replacement's hash until its block, since it cannot know whom the first holder has told. For a nonce that is ahead no block comes, so the wallets above would get no hash at all. That was not built.
`TestAReplacedPaymentDoesNotRunAtAHolderThatMissedItsReplacement` is marked, on both versions.

**An internal reader accepted the argument only in part,** on 9 January: where every holder of the replacement vanishes. With the holders up and the validator restarted, the replaced payment ran in none of 13 runs.
It does not cover a proposer that gives the receipt while it is starting or full. Not built: storing the replacement, but withholding the receipt until the application has seen it.
