# M40. A restart from an export at height 1 loses the handoff header

**Found by** the internal test of IBC, 9 January 2027 (ibc/8).

**How it showed.** No node could give it, though its file was kept.

**Cause.** `handoffAfterRestart` overwrites L with 0, and the file is found by its height.

**Open:** not yet tried.

**The marked test** is `TestTheHandoffHeaderOutlivesARestartAtHeightOne`. It asks by height and by hash. `header_by_hash` misses that header even after a restart whose heights go on.
