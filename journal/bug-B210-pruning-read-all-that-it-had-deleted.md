# B210. The index's pruning read all that it had ever deleted

**Found by** an internal review of profiles from real machines.

**How it showed.** On a fast node that keeps 100 blocks, `Log.prune` took 0.3% of the CPU in the first minutes of load, and 0.8% a few minutes later. Nearly all of that was the opening of an iterator, which read from the disk.

**Cause.** Each pruning deleted the range from the first height on. To find that range's first key, LevelDB reads every deleted page that it has yet to compact, and the index's database is tuned to compact seldom. So the cost grew with the uptime, and those reads pushed the state out of the page cache.

**Fix.** A process goes on from where its last pruning ended. Its first still begins at the first height, so whatever a kill has left is deleted, and nothing new is stored.

This is the CPU of `prune` alone, in µs a payment, for blocks of 1,000 payments of which 100 are kept. The database was in memory, so a disk adds to the first row. Old and new ran in turn, twice.

| Blocks | 1 to 500 | to 1,000 | to 1,500 |
|---|---|---|---|
| Before | 3.2, 3.3 | 12.3, 13.5 | **22.7, 22.2** |
| After | 0.9, 1.1 | 1.4, 1.4 | 1.0, 1.4 |

**Also weighed.** To delete pages by their keys, which each block's head gives, would spare the one read that is left. But it would miss the pages of a block whose head was never written.

**Cost.** None. The first pruning after a start is as dear as before.

**Elsewhere.** The archive's `dropClearedSends` also scans each channel from its first sequence. Its records are small, and it took 0.2 to 0.3% in the same profiles. It was left.

**Test.** `TestPruningPassesOverABlocksPagesOnlyOnce` counted 23 passes before the fix.
