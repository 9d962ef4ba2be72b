# V121. A returning node called the state before a stall's block the latest

**Found by** the internal test of clients' records, 9 January 2027 (record5/7). A node missed a payment's block, and the chain then stalled. It came back 20 s later, and gave the old balance as the latest.

**Cause.** Validators' pulses put it at the tip as soon as it had committed that block, and until the outcome's signatures came it answered at the block before.
That was refused only once the next block was overdue, counted from the node's own commit.

**Fix.** It goes by the block's own age. A query waits for the signatures until 7 s after the commit, and is otherwise refused. Lookups by hash and searches ask the same function.

**Test.** `TestTheStateBeforeAnOldBlockIsNotTheLatestWhileThatAwaitsItsQuorum` failed before.

**What failed on the way.** The wait was 1.5 s at first. With syncs of 2 s (answers/known-K4-23), three healthy nodes then refused together in 44 of 142 rounds.
