# T96. A rollback of L+1 left no copy of L

Found by [an internal review](internal-review-24.md#leads), by reading.

**How it showed.** After hard rollbacks of three blocks that each changed the set, only the highest had a copy. If all new validators did that, nobody would have L.

**Cause.** There was one file, and the highest block kept it.

**Fix.** Each block gets its own, `data/rolled_back_HEIGHT.bin`. A start removes those whose heights the block store has again.

**Test.** `TestRollbacksKeepEveryBlockThatChangesTheSetUntilItIsStoredAgain` failed before.

**Cost.** A file for each such block, until the second start.
