# V40. One transaction that a larger set left no room for jammed every standard mempool

Found by an internal tester of the mempools. It is [F29](bug-F29-too-large-for-any-block.md)'s twin.

**How it showed.** Blocks had 200,000 bytes, and 3 validators handed over to 20. Just before L was committed, a node said yes to a transaction of 160 KB. Beside 20 votes it fitted no block, and it stayed first in every mempool.
No relay was proposed again, and once 500 transactions waited behind it, nothing was. It paid no fee.

**Cause.** CometBFT looks at a transaction's size only as it enters the mempool, and ends each block at the first that does not fit.

**Fix.** The recheck after a block fails what the next block has no room for. And a client is refused what would not fit the block after that, whose set is already known, so a yes is not given in the old set's last moment.
It gets CometBFT's own error, `tx size is too big`, and no code. A peer's is still taken, since the old set may yet save it.

**Tests.** `TestWhatNoBlockHasRoomForAnyMoreLeavesAStandardMempool` and `TestNoYesIsGivenToWhatOnlyTheOldSetsLastBlockHasRoomFor` failed before. In the case itself, the large one is now refused and all else is saved.

**Cost.** CometBFT's state is read once for each block in which a transaction is broadcast or waits.

**Limits.** One that had its yes earlier, and that the old set did not save, is dropped with its account's later ones: no block can hold it. A lower `max_bytes` takes a block longer to have that effect.
With `recheck = false` nothing is dropped, as on a stock node. A mempool inside the application is not told, as it is not when CometBFT drops one for its gas.
