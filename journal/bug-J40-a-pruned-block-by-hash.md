# J40. Asked by its hash, a node denied a block that it had pruned

Found by an internal tester of clients and connectors.

**How it showed.** `header_by_hash` and `block_by_hash` gave null and no error, just as for a block that never was.

**Cause.** Those were CometBFT's own handlers, and it deletes a hash's entry with the block.

**Fix.** Null stands only if the node has caught up, and has every block since its genesis. Otherwise a miss is an error, which says `catching up` or names the lowest height (`node/byhash.go`).

**Test.** `TestAPrunedBlockIsNotDeniedByItsHash` failed before. `TestANodeWithEveryBlockAnswersAHashAsAStockNodeDoes` is its control.

**Cost.** On a node that has pruned, or joined by snapshot, a hash of no block is an error too, since the node cannot tell. The archive has no index by hash, so an old header must be asked for by its height.
