# G47. Damage to the last block's validators ends `rollback --hard` (open)

Found by an internal tester of [G46's fix](bug-G46-a-lost-folder-and-a-rollback.md), which made it.

**How it showed.** With that one record of `state.db` unreadable under a good checksum, the command exits with `Data has been corrupted`, and changes nothing. Before, it rolled back. Eight other kinds of damage ended as before.

**Cause.** The command now reads the record, to find its own key. CometBFT does not panic at damage there, but exits, which nothing can recover from.

**No fix has been tried.** The keys could come from CometBFT's state, which a rollback reads anyway. G46's fix stays, since its bug lost a block.

**Test.** `TestAHardRollbackGoesOnThoughTheLastBlocksValidatorsAreDamaged`, which is expected to fail.
