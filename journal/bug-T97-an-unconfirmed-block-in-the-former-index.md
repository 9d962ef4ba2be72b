# T97. A repair returned `tx_index.db` with a block that no header had confirmed

Found by [an internal review](internal-review-24.md#leads), by reading.

**How it showed.** A wrong execution was planted as that index's last block, as an unmodified node leaves one at a wrong app hash. After a repair the node served it.

**Cause.** Only the node's own index, and the archive, dropped the last block before a fetched state.

**Fix.** CometBFT's index does so too, unless the node's own has a later block. A note keeps the next start from dropping another.

**Test.** `TestARepairReturnsNoUnconfirmedBlockOfCometBFTsIndex` failed before.

**Cost.** That one block's transactions are not found by hash, even if they were right.
