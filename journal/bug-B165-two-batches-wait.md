# B165. Two batches wait for each other (open)

**Found by** an internal review of 0.4.0, on real nodes.

**How it shows.** Two batches that each hold the other's predecessor wait for 8 s, and a valid transaction is refused. The batches were `[A1, B0]` and `[B1, A0]`.

**Cause.** A batch's next transaction is offered only once the last is admitted.

**Not fixed,** and nothing was tried yet. Go on with other signers' members while one waits for its predecessor.

**Test.** `TestTwoBatchesDoNotWaitForEachOther` is marked as expected to fail.
