# M40. A restart from an export at height 1 loses the handoff header

**Found by** the internal test of IBC, 9 January 2027 (ibc/8).

**How it showed.** No node could give it, though its file was kept.

**Cause.** `handoffAfterRestart` overwrites L with 0, and the file is found by its height.

**Fix.** Its height now names another block, and `header_by_hash` has no room for a commit or a set. So `changeover_handoff` serves the file by the hash, which the state has kept, and `changeover export` asks there.
No change to consensus was needed, since the header has its own height and chain id.

Peers are asked only by height, so a node that joins after such a restart has the header only if it is given the file.

**Test.** `TestTheHandoffHeaderOutlivesARestartAtHeightOne`, which now checks the commit and both sets too.

A review called that less strict than its first form, which asked `header_by_hash`. That route did still say that there was no such header. It now finds the copy, and the test asks both.
