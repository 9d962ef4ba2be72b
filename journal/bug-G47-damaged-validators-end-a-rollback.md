# G47. Damage to the last block's validators ended `rollback --hard`

Found by an internal tester of [G46's fix](bug-G46-a-lost-folder-and-a-rollback.md), which made it.

**How it showed.** With that one record of `state.db` unreadable under a good checksum, the command exited with `Data has been corrupted`, and changed nothing. Before, it rolled back. Eight other kinds of damage ended as before.

**Cause.** The command read the record, to find its own key. CometBFT does not panic at damage there, but exits, which nothing can recover from.

**Fix.** The keys come from CometBFT's state, which a rollback reads anyway. It costs nothing.

**Test.** `TestAHardRollbackGoesOnThoughTheLastBlocksValidatorsAreDamaged` failed before. The case itself now passes.
