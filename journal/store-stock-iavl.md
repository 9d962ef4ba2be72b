# What can be done under stock IAVL

**Problem.** The default node spent 255 to 292 µs a payment in IAVL, and more in compaction. We may change neither the application nor the format.

**Short runs hide over a third of the cost.** They end before pruning begins. `BenchmarkStockIAVL`, in `node/internal/datadir`, has 500,000 accounts, blocks of 500, and 100 versions kept.
A payment costs 756 µs there: 280 in pruning, and only 40 in compaction. To prune a version, IAVL reads each node of the next and its sibling. Reads of LevelDB, for that and for blocks, take 260.

## LevelDB's options gain nothing on a small state

All four ran at once, on four cores of a crowded machine.

| Options | CPU, µs a payment | On disk, MB |
|---|---|---|
| As they were | 756 | 252 |
| No compression | 743 | 328 |
| And restarts every 4 keys, earlier compaction, and a small first level | 741 | 351 |
| No compression, restarts every 4, blocks of 16 kB, a cache of 256 MB, and a buffer of 8 | 772 | 357 |

## On a large one, the caches were too small

LevelDB keeps 500 tables of 2 MB open, and their indexes and filters share the cache of 64 MB with data. A tree reads from all tables at random.

| Database | Open tables, cache | CPU for a random read, µs |
|---|---|---|
| About 1.7 GB | 500, 64 MB | 22, 21 |
| | 4,096, 64 MB | 16, 15 |
| | 4,096, 256 MB | 17, 16 |
| | 4,096, 13 MB | 142, 136 |
| About 3.5 GB (`BenchmarkColdReads`) | 500, 64 MB | 72 |
| | **All, and a 25th of the database** | **15** |

**Choice.** The cache is a 25th of the database's size when it is opened, from 64 MB to 512. An eighth of the process's limit of files may be tables, up to 16,384.
That costs up to 448 MB more, on databases over 1.6 GB. We did not measure it in a whole node, or past the largest cache.

## Not built

- **A cache of the nodes just written,** for pruning to read. It would have to span all kept versions: by estimate 0.5 to 1 GB at 1,500 payments a second.
- **Reading ahead for pruning.** Only the new nodes are read in order, and those are the cheap reads. We estimate 65 µs.

The rest is inside IAVL. A busy chain should [use the chunked store](store-patches.md).
