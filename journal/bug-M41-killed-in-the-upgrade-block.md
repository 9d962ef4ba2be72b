# M41. A node that is killed in the block of an upgrade to SDK 0.54 cannot go on with the new program

**Found by** the internal test of adopters, January 2027 (adopters/9).

**How it showed.** It refused that block for its time, and stayed behind.

**Cause.** CometBFT 0.38.27 and 0.39.4 work out a block's time differently. `ApplyDecidedBlock` mends that only if the node has the block already.

**Open:** not yet tried.

**The marked test** is `TestANodeThatMissedTheBlockOfTheUpgradeToSDK54GoesOn`. It needs both programs, so only `make sdk54-test` runs it.
