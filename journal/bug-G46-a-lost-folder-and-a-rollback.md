# G46. A whole set that lost `config/prevoted` and ran `rollback --hard` stalled

Found by an internal tester of [G45](bug-G45-a-block-signed-without-a-guard.md)'s fix.

**How it showed.** A sole validator confirmed a payment, was stopped, lost that folder, and removed the payment's block. No block came again. Nothing was signed twice.

**Cause.** The key can sign no other block at that height, and the command removed the only copy. G45's fix makes one only at a start.

**Fix.** The command first does what a start would: it saves the block and its commit in the folder, if the key is in that commit. It knows the key by the signature in the sign state, so it needs no signer. If it cannot, it goes on, since a rollback may be the cure for damage ([G47](bug-G47-damaged-validators-end-a-rollback.md) was a hole in that). Nothing is signed.

**Test.** `TestAHardRollbackKeepsASignedBlockOfWhichNoCopyIsLeft` failed before. The case itself now passes.

**Cost.** The command may write one block. Whoever means to discard a decided block, on a test chain, must now delete the folder after the rollback, and not before.

**Two holes, since closed.** Internal testers found both.

- A copy that was damaged, and not missing, was not written again, so the command removed the only sound one. The copy is now checked against the block's hash, at a start too. `TestAHardRollbackMendsACopyOfTheSignedBlockThatWasCutShort` failed before.
- If the set had precommitted the next block too, it got the removed one back, decided the next, and waited for that. It was only in the consensus logs, which CometBFT does not replay after a rollback. A decided block that the folder lacks is now taken from the log,
  if the key voted for it in an earlier life. Consensus checks its parts, nothing is signed, and no lock is touched. `TestAWholeSetThatLosesItsFoldersAndItsLastBlockGoesOn` and `TestASetThatLosesItsFoldersAndRollsBackWhileItHoldsItsLastBlockGoesOn` failed before.

A start now reads one block's copy. The log can have a gigabyte, and the guard waits while it is read. So that is done for no other block, and once for each.

**Limits.** The command saves nothing if the sign state was lost or written by hand, or the disk is nearly full. The block must then be in a consensus log, or come from a node or a backup.
