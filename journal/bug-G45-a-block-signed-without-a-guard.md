# G45. A whole set that ran `rollback --hard` over the adoption's block stalled for good

Found by an internal tester of the operator's tools, beside [T54](bug-T54-stores-that-a-rollback-passed-over.md).

**How it showed.** A sole validator executed the block at which its chain adopts the library, was stopped, and removed that block. Its guard then said `safe to sign`, and no block came.

**Cause.** The key can sign no other block at that height, and [G29](bug-G29-whole-set-rolled-back.md)'s fix takes the same one from `config/prevoted`. But the former binary had voted on it, and keeps no such folder.

**Fix.** At a start, if the key is in the last block's commit and the folder lacks that block, the guard saves both there. After a rollback it gives them to consensus, which verifies them. Nothing is signed.

To read the block from the consensus log would need no earlier start. But it would not bring back a remote signer's precommit, or any vote's extension, and that log can have a gigabyte.

**Test.** `TestAWholeSetCommitsAgainABlockThatItSignedWithoutAGuard` failed before. The case itself now passes.

**Cost.** One block is written once.

**Limits.** If the new binary never got as far as starting consensus on any validator, no guard has seen the block. That is [G48](bug-G48-removed-by-the-former-binary.md).
