# F8. A restart revived a payment that had failed, and lost an accepted one

**Open, for a node that skips blocks.**

**How it showed.** A payment failed for want of its fee, the account was topped up, and a restart admitted it again, in the place of another with that sequence that had its yes.

**Cause.** `data/pending-txs` did not record that anything had left the pool.

**Fix.** What leaves without its sequence having been used gets a tombstone, which is written before anything that came after it. The file also says up to which block it is current. A start reads the blocks since then, and leaves out what they had, unless that failed only for its place.
The first fix kept those failures in memory, so a kill between a commit and the next sync still revived a payment, and so did a second kill while catching up.

**Tests.** `TestARestartDoesNotReviveAPaymentThatABlockHasFailed`, `TestARestartDoesNotPutADroppedPaymentInThePlaceOfAnAcceptedOne`, `TestARestartDoesNotReviveAPaymentThatFailedWhileTheNodeWasDown`, `TestAPaymentThatWasDroppedAndSentAgainOutlivesARestart`,
`TestAKillBeforeTheLogIsWrittenRevivesNoFailedPayment`, and `TestALogThatMissedABlockRevivesNothingThatFailedThere` on real nodes.

**Cost.** 35 bytes for each that is dropped, and a sync for each block while the file is not empty. A start reads each block that it has missed a second time, for as long as anything in the file is unaccounted for.

**Still open.** A node that comes back by state sync or changesets has not seen the block. A failure before the sequence is used leaves no trace in the state, so that node cannot tell a failed payment from one that still waits:
`TestANodeThatSkipsBlocksDoesNotReviveWhatTheyFailed`, which is marked as expected to fail, and `TestANodeThatSkipsBlocksKeepsWhatTheyLeftWaiting` give it the same log and balances. It keeps the payment, since it may have the last copy, as after a handoff.
By reading, a node that was paused or cut off can likewise offer it to peers before it has caught up. And as on any chain, whoever has the bytes can send them again until the sequence is used.
