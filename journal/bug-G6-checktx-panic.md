# G6. One stranger's transaction ended a standard node, if CheckTx returned an error

**How it showed.** With a `CheckTxHandler` that returns the error of a bad transaction, 14 bytes from any peer ended the process. A stock node only drops the peer.

**The cause.** CometBFT's mempool panics on such an error, and counts on the connection's goroutine to recover. The inbox had moved the call to a goroutine that did not.

**The fix.** The inbox recovers around that one call, inside the admission queue's turn so that the turn still ends, and drops the peer. It costs nothing.

**The test** is `TestAStrangersTransactionThatFailsCheckTxDoesNotEndTheNode`.
