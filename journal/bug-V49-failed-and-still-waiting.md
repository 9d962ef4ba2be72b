# V49. A node reported a payment's failure while it held it for another block

Found by an internal review.

**How it showed.** A proposer put a payment ahead of its turn, and a fast node [kept it](bug-F6-no-block-gas.md). `broadcast_tx_commit` and lookups by hash gave code 32, and a later block saved it. A wallet that is told so signs again.
On both kinds, and with no hostile proposer, a wallet that sent a failed payment again was told of the old failure as soon as it polled.

**Cause.** The answers went by the block and the index, and did not ask the mempool.

**Fix.** While the node holds such a transaction, they give an error that it `may still take effect`, and a search by hash is held. `broadcast_tx_commit` also looks into a failure that used no sequence as it would into a code.

**Test.** `TestAFailureIsNotReportedWhileThePaymentWaitsForAnotherBlock` failed before, on both kinds.

**Cost.** `tx` says `catching up` of a failure that is in a block, for as long as the transaction waits.

**Limits.** A block's results, its events and other searches still show what that block did. So does a node that does not hold the transaction, since it cannot know that another does.
As on any chain, whoever has the bytes can have them run until their sequence is used, as in [V26](bug-V26-revived-by-a-stock-node.md).
