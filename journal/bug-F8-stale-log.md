# F8. A restart revived a payment that had failed, and lost an accepted one

**How it showed.** A payment failed for want of its fee, the account was topped up, and a restart admitted it again, in the place of another with that sequence that had its yes.

**Cause.** `data/pending-txs` did not record that anything had left the pool.

**Fix.** What leaves without its sequence having been used gets a tombstone, which is written before anything that came after it. A node also leaves out what failed in the blocks that it executes between its start and reading the file.

**Tests.** `TestARestartDoesNotReviveAPaymentThatABlockHasFailed`, `TestARestartDoesNotPutADroppedPaymentInThePlaceOfAnAcceptedOne`, `TestARestartDoesNotReviveAPaymentThatFailedWhileTheNodeWasDown`, `TestAPaymentThatWasDroppedAndSentAgainOutlivesARestart`.

**Cost.** 35 bytes for each that is dropped. A node that is killed between a commit and its next sync, or that skips the block by state sync, does not know of the failure. And as on any chain, whoever has the bytes can send them again until the sequence is used.
