# T70. A restored archive gives up its history

Found by the internal test of restores, 9 January (restores/1).

**How it showed.** An archive was restored from a backup of before an upgrade. The new binary executed the old blocks differently, and the node fetched a state at the tip, though it was to keep every state.

**Cause.** An archive refuses to do that, unless it is replaying the chain as a repair. It knew a replay by an anchor above its height, which a restored node has too.

**Fix.** A replay is known by the mark that a repair leaves. A restored archive stops, says to check the binary, and keeps its data.

**Tests.** `TestARestoredArchiveThatExecutesABlockWronglyKeepsItsData`.

**Cost.** Its operator must roll back one block, and run the former binary up to the upgrade.
