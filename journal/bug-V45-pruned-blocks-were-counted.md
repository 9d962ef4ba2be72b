# V45. `block_search` counted blocks that were pruned, and left their places empty

Found by an internal tester of the storage.

**How it showed.** `total_count` included pruned blocks, which the pages left out. So in ascending order the first pages could be empty, though the node held blocks that matched. A stock node does the same.

**Cause.** CometBFT's index is never pruned, and its handler skips a block that it cannot load after it has cut the page. The fast index remembers recent blocks, which may be pruned too.

**Fix.** Heights below the oldest block are dropped before the handler sees them. The archive then adds those that sent a packet which is sought, as before.

**Test.** `TestASearchForBlocksCountsNoneThatIsPruned` failed before, on both kinds.

**Cost.** None.

**What it left** was [V50](bug-V50-pruned-under-the-page.md).

**Later.** Such a search now [fails](bug-N4-partial-searches.md).
