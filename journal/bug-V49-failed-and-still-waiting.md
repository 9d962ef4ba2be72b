# V49. A node reported a payment's failure while it held it for another block

Found by an internal review.

**How it showed.** A proposer put a payment ahead of its turn, and a fast node [kept it](bug-F6-no-block-gas.md). `broadcast_tx_commit` and lookups by hash gave code 32, and a later block saved it. A wallet that is told so signs again.
On both kinds, and with no hostile proposer, a wallet that sent a failed payment again was told of the old failure as soon as it polled.

**Cause.** The answers went by the block and the index, and did not ask the mempool.

**Fix.** While the node holds such a transaction, they give an error that it `may still take effect`, and a search by hash is held. `broadcast_tx_commit` also looks into a failure that used no sequence as it would into a code.

**What failed on the way.** An internal tester restarted such a node in a stall. It gave the old failure until it had caught up, and then took the payment back from its disk and had it run.
Now a node gives such an error of any failure that used no sequence until its mempool is restored, and whenever it may be behind, since a later block may have run it.
`TestAFailureIsNotReportedByANodeThatHasRestartedInAStall` failed before, on both kinds.
That would have hidden failures in a stall from a node that [asks its servers](bug-V26-revived-by-a-stock-node.md) about blocks it has skipped, so that node fetched the block that the error names.
Another tester had that block pruned, and the node revived the payment. The error now ends in a fingerprint that only a server with the bytes can give, and no block is needed.
`TestAFailureThatAServerWithholdsInAStallCountsThoughItsBlockIsPruned` failed before.

**Test.** `TestAFailureIsNotReportedWhileThePaymentWaitsForAnotherBlock` failed before, on both kinds.

**Cost.** `tx` says `catching up` of a failure that is in a block, for as long as the transaction waits, or the node is behind, or the chain stands still. `block_results` still has it.

**Limits.** A block's results, its events and other searches still show what that block did. So does a node that does not hold the transaction, since it cannot know that another does.
As on any chain, whoever has the bytes can have them run until their sequence is used, as in [V26](bug-V26-revived-by-a-stock-node.md).
