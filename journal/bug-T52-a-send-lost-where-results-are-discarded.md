# T52. A node that discards results denied a standing send after `rollback`

Found by an internal tester of [T50](bug-T50-several-blocks-rolled-back.md)'s fix, which caused it.

**How it showed.** A node with `discard_abci_responses` executed a block wrongly, tidied away a send that only its state had cleared, and was rolled back. It was then ready, and `tx_search` found no such send.

**Cause.** To tell that a block has come out otherwise, the archive reads its former results. It turned to the last block's, which such a node still has, only on an error that its own view of CometBFT's store never gives. After several rollbacks those are overwritten in any case before the wrong block comes again.

**Fix.** If the archive has seen a block above the state, and the block in hand has no results, it compares with that one's. After several rollbacks it therefore looks at once for what it lacks. That is early enough: a send that was tidied away either stands then, or will be executed again.

To look again after any block that is executed twice would be simpler. But a crash or a repair would then keep a node from being ready for `archive-patience`, on any chain with an event that nobody has.

**Test.** `TestANodeThatDiscardsResultsChecksItsPacketsAfterARollbackToo` failed before, for one block and for several.

**Cost.** Such a node checks its packets after a rollback of several blocks even if all come out the same.
