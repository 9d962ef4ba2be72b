# V21. A search lacked the block that the node had just shown

Found by an internal tester of clients and connectors. [V14](bug-V14-empty-before-the-index.md) mended it only for a search by hash, and an internal review of that fix found that it had not done so for REST, or in a crowd.

**How it showed.** A client read a balance at height H from a standard node, and searched for `tx.height=H`. For 22 of 30 blocks it got nothing, and no error.

**Cause.** No other search asked how far the index had come. A fast node waited a second for the last block that it had committed, and then did without. Both kinds, and the archive, also left out a block that was stored and still being executed, though `status` and `block` already showed it.

**Fix.** Every search waits, at one gate, until the index has the last block that was stored when it came, unless its heights rule that block out. After 10 s it is told `catching up`.
The SDK's `GetTxsEvent` waits before it takes the application's lock, which the block needs.
A search by hash is held for that block too. In a crowd it waits only for the blocks that are committed, since each call that waits keeps a connection.

**Test.** `TestASearchCoversTheLastBlockThatTheNodeHasShown` failed before, on both kinds, and so did `TestASearchInACrowdIsNotEmptyOnceTheNodeHasCommittedThePayment`.

**Cost.** A search that comes while a block is executed waits for it. It gives up its turn meanwhile, unless it came by `abci_query`.

**Left.** A service of the application's own that searches through the node may hold that lock, so it is sure only of the blocks before the last.
