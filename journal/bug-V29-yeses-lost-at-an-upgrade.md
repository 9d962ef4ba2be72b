# V29. At a software upgrade, a standard validator took nothing from a node that was still halted

Found by an internal tester of the index and the mempools.

**How it showed.** Both halted at block 12, and the full node said yes to five payments. The validator was restarted, and made blocks. The full node was then stopped by SIGTERM, and all five were lost.

**Cause.** By [V16's fix](bug-V16-revived-by-a-standard-node.md), a node takes nothing from a peer that is short of the blocks whose failures it knows. The validator executed block 12 as it started, and still counted that among the unknown. The peer stood at 11 for good.

**Fix.** The record of failures begins with the first block that the process executes, replayed or not.

**Test.** `TestAPeerIsHeardThatLacksOnlyTheBlocksReplayedAtTheStart`, in `node`, failed before.

**Cost.** None. What is left is [V30](bug-V30-stopped-below-its-peers-start.md).
