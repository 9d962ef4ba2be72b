# G46. A whole set that lost `config/prevoted` and ran `rollback --hard` stalled (open)

Found by an internal tester of [G45](bug-G45-a-block-signed-without-a-guard.md)'s fix.

**How it showed.** A sole validator confirmed a payment, was stopped, lost that folder, and removed the payment's block. No block came again. Nothing was signed twice.

**Cause.** The key can sign no other block at that height, and the command removed the only copy. G45's fix makes one only at a start.

**Fix, in part.** The command first does what a start would: it saves the block and its commit in the folder, if the key is in that commit. It knows the key by the signature in the sign state, so it needs no signer. If it cannot, it goes on, since a rollback may be the cure for damage, [with one exception](bug-G47-damaged-validators-end-a-rollback.md). Nothing is signed.

**Test.** `TestAHardRollbackKeepsASignedBlockOfWhichNoCopyIsLeft` failed before. The case itself now passes.

**Cost.** The command may write one block. Whoever means to discard a decided block, on a test chain, must now delete the folder after the rollback, and not before.

**What is open.** If the set had precommitted the next block too, it gets the removed one back, decides the next, and waits for that: it is only in the consensus logs. One more restart ended that in the tester's runs. `TestAWholeSetThatLosesItsFoldersAndItsLastBlockGoesOn` shows it. To take a decided block from the log was not tried.

A copy in the folder that is damaged, and not missing, is not written again, so the command still removes the only sound one, and the set stalls for good (`TestAHardRollbackMendsACopyOfTheSignedBlockThatWasCutShort`). An internal tester of the fix found that. `keepLast` could read the copy, and not only look for it; that was not tried.

Nothing is saved if the sign state was lost or written by hand, or the disk is nearly full. The set then needs a node or a backup that has the block.
