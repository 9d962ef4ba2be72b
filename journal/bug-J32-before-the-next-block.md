# J32. A node answers from a wrong execution until the next block is voted on (open)

**How it shows.** Found by an internal review of [J27](bug-J27-a-refuted-node.md)'s fix. A node that has executed a block wrongly gives wrong results and balances for that height until the next block is voted on, and for a few seconds more in block sync. If the chain stalls there, so long does it last.

**Cause.** A block's app hash and results are in the next header. Until then nothing that is signed says what they are.

**What was tried.** J27 cut this from for ever to the first quorum of prevotes. No earlier proof exists. A node could hold back each block's answers until then, but a chain that stalls or halts would never tell the outcome of its last block, so that was not built.

**What to do.** Wait for the next block before acting on an answer, as a light client does.

**Test.** `TestANodeDoesNotAnswerFromAWrongExecutionBeforeTheNextBlock` is expected to fail.
