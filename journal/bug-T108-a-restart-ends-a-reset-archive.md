# T108. One restart made a reset archive fetch a recent state

Found by the internal test of the fixes of data, 9 January (data5/2).

**How it showed.** It was restarted before it had met a peer, and then lacked its first 33 blocks for good.

**Cause.** The node marks its data while it waits for a peer, and the next process took that mark for a repair.

**Fix.** The file `data/rebuilding` says why the mark is there, until the node follows the chain. The mark stays, since it keeps a validator with no state from beginning the chain again alone.

**Test.** `TestAResetArchiveReplaysTheChainAfterARestart` failed before.

**Cost.** None.
