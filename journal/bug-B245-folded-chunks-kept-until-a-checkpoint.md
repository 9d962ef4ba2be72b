# B245. Every folded chunk stayed in memory until the next checkpoint

**Found by** an internal review of [folding](store-room-to-collect.md), before any release had it.

**How it showed.** One fast validator with default settings paid 1,000 new addresses in each block. With only 320,000 accounts, its live heap rose to 2,343 MB, and 3.9 GB were resident. It fell to 625 MB at the checkpoint of block 400. Before folding, the same load reached 743 MB.
With `store-memory-mb = 256`, for which the manual asks 2 GB, and 3,000 addresses a block, 3.6 GB were resident.

**Cause.** Each fold lists its loan, so that a checkpoint keeps the chunks that it may rest on. That list lasts until a checkpoint ends, and a folded loan has its whole base.
A chunk that was folded again was counted as free. So nothing bounded that memory, or brought a checkpoint on, and a busy chain's are now [400 blocks apart](store-rarer-checkpoints.md).

**Fix.** A folded chunk rests on nothing of the disk until a checkpoint gives it a successor, so its loan is listed only then. The same load had 298 MB live just before block 400.

**Other options.** To count the old bases would bring checkpoints on for garbage. A base in each amendment, and not in the loan, would make all amendments larger.

**What it costs.** A checkpoint takes a lock for each folded chunk that it saves.

**Tests.** `TestABaseThatNoVersionHasIsFreeBeforeAnyCheckpoint` failed before. `TestACheckpointKeepsTheSuccessorOfAFoldedChunkThatALaterVersionHas` fails if the loan is never listed, which no other test of folding noticed.
