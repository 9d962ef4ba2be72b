# T30. A disk that was full for a moment stopped the index for good

Found by an internal tester of the fixes to storage. It is [T27's](bug-T27-a-moment-without-room.md) twin.

**How it showed.** After 0.2 s without room a standard node stayed `ready`, and a search gave one of four payments. A node did not notice a full disk at all if only a linked database was on it.

**Cause.** LevelDB keeps its journal's first error, and CometBFT's indexer only logs it. The node looked for room in its own folders, and not where links lead.

**Fix.** No write that the system fails returns to its caller, in any database. If the disk is full the node exits as it does for that, and otherwise it starts again. It watches the linked disks too.
A search [is refused](bug-V21-the-last-block.md) if the index is behind.

**Test.** `TestAWriteThatTheDiskRefusesIsNotLeftToTheWriter` fails without it.

**Cost.** A linked disk needs its 16 MB free as well.
