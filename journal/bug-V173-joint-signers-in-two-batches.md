# V173. Two batches with joint signers wait for each other

**Closed after 0.3.0,** by [deleting the mechanism](code-0-means-committed.md). No batch is sorted, or promised to be: a transaction whose predecessor comes later in its batch is refused at once, as on an unmodified node. What follows describes 0.3.0.

**Found by** the internal test of clients' records, 9 January (record8/2).

**How it shows.** Two batches together have every sequence, and each has a transaction with two signers. After 8 s a valid one is told that the node `lacks an earlier transaction`. Nothing is lost, and it can be sent again.

**Cause.** A batch is offered in turn, and after 2 s what is early is sorted by its first signer's sequence. A joint transaction whose second signer is early then stands before the payment that the other batch waits for.

**Not fixed,** and nothing was built. No single number orders joint transactions: by the highest sequence, A's 0 with B's 9 would go after A's 1. What is left to try is to let a batch's early members wait side by side, as a websocket's calls do.

**Test.** `TestTwoBatchesWithJointSignersDoNotWaitForEachOther` is marked.
