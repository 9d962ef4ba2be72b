# T50. Wrong packet events outlived a rollback of several blocks

**How it showed.** Found by an internal tester of [T45](bug-T45-what-outlived-a-rollback.md)'s fix. After two or three rollbacks, a search gave code 0 and an acknowledgement for a packet that was never received.

**Cause.** The archive knew a block that is executed again by its highest height so far, which the first such block lowered.

**Fix.** Every block replaces whatever events the archive has at its height, and a skip drops all that are above the state.

**Test.** `TestNoWrongEventOutlivesARollbackOfSeveralBlocks` failed before.

**Cost.** Two lookups for each block, and one reading of the archive's packets before a skip.
