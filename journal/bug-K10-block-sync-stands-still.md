# K10. A standard node once stood still for 30 s in block sync

That was never reproduced. It is how long CometBFT waits for a request that it has lost, which it can as peers come and go. [G14](bug-G14-peers-dropped-in-block-sync.md) and [G15](bug-G15-second-copy.md) made them go for no fault.

Whatever loses one, the wait is now bounded. If the node is proven behind, a peer offers its next block, and for 5 s none is executed, every peer is dismissed from block sync for one round, so that it asks anew.
That throws away the blocks on their way, so the patience doubles each time. `TestBlockSyncThatStandsStillIsMadeToAskAgain` shows the dismissals, and not the original stall.
