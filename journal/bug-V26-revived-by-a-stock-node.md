# V26. A stock node can still revive a payment that a block has failed (open)

**How it shows.** Found by the author of the fixes of V16 and F21, which leave it. It has been shown in a test, and not on real nodes.
A payment that fails before its sequence is used stays valid. A stock node that missed that block passes it on, and a node of ours that has started since does not know that it failed.

**What was tried.** To refuse whatever a peer sends from below the height at which this node started. A stock peer never sends anything again, so that lost a payment that had had a yes, and was kept only for our own nodes.

**What is left to try.** A node could read the failures of the blocks that it holds, back to such a peer's height. That would not stop a stock proposer, nor anyone who has the bytes.

**Test.** `TestAStockPeerCannotReviveWhatFailedBeforeThisNodeStarted` is expected to fail.
