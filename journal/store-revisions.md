# Writing without nodes

*Commits after 1fe8df1 that this entry names [were lost](README.md#commits-that-were-lost), and cannot be checked out.*

**Problem.** Collecting garbage and writing checkpoints took [a quarter of a saturated node](across-continents.md#what-is-left-to-try). A write to one account
turned its path through a chunk into a dozen nodes, each with its place and key, and they stayed until the next checkpoint. The collector marked nine
million objects every few seconds. The chunk stayed in the cache as well, so the same state was held twice, and neither half had room.

**Choice.** Most writes give a new value to a key that exists, which leaves the tree's shape alone. Such a write now makes [another page](../internal/fast/tree/revision.go), which shares the body of the last
and lists the slots that differ. The page leaves the cache while it is unsaved, and goes back after the checkpoint. The cache gives way to unsaved changes,
so the two share one bound. New keys, removals and pages over 128 kB take the old way. Nothing changes on disk or on the wire.

## Figures

`BenchmarkSteadyState` in `internal/fast/multistore` makes 240 blocks of 4,000 payments, with 75 kB of garbage for each payment standing for the rest of the node.
Old and new ran at the same time, with `GOMAXPROCS=4`, on a machine that was busy with other work. So the times on the clock mean little, and these are CPU times.
They include making that garbage, which is about 18 µs. Each cell is old, then new, and no run is left out.

| Accounts | Drawn | CPU, µs a payment | Replaying changesets, µs a payment | Objects, millions | Live heap, GB | Written, GB |
|---|---|---|---|---|---|---|
| 2 million | As 1/n | 204, **122** | 94, 69 | 9.3, 2.9 | 2.4, 1.9 | 1.0, 1.0 |
| | The same again | 199, **124** | 91, 66 | 9.3, 2.8 | 2.2, 2.1 | 1.0, 1.0 |
| | The same, new alone, with later extra checkpoints (see below) | **110** | 68 | 2.0 | 1.9 | 0.8 |
| | Evenly | 360, **152** | 174, 81 | 9.1, 2.9 | 2.4, 2.2 | 1.9, 1.1 |
| 10 million | As 1/n | 428, **352** | 302, 247 | 8.4, 3.9 | 2.3, 2.0 | 3.1, **4.1** |
| | The same, with later extra checkpoints | 439, **363** | 298, 251 | 8.4, 2.8 | 2.3, 2.1 | 3.1, **4.2** |
| | Evenly | 838, **659** | 685, 514 | 11.9, 2.8 | 2.3, 2.1 | 5.9, **7.3** |

In the first row, marking fell from 65 s to 20. Writing and hashing a block, which the next block waits for, barely moved: 15 µs a payment to 14.

**It has a price when the busy accounts do not fit in memory.** A first write to a chunk holds all of it, not one path. With 10 million accounts checkpoints came
twice as often, and wrote a quarter to a third more. At the benchmark's 8,000 payments a second, commits waited for them in both, twice as often in the new. Such a chain should raise `store-memory-mb`.

### A whole node

One validator with four threads, 2 million accounts and 2 GB, took 2,800 payments a second in blocks half a second apart, with no peers. These are seconds of CPU from its
profiles, for the second and third minutes of load. The machine was shared, and the runs were stopped before their audit.

| Code | In all | Marking | Checkpoints | Extra checkpoints | Slowest payment | Most resident |
|---|---|---|---|---|---|---|
| Old | 289 | 40 | 31 | None in the last 230 blocks | 4.8 s | |
| Old | 294 | 41 | 31 | None | 2.0 | 5.5 GB |
| New, 97cf144 | 263 | 24 | 30 | At least one | **27.6** | |
| New, 97cf144 | 251 | 16 | 28 | Two | 1.3 | 5.4 |
| New, with later extra checkpoints, beside the second old run | **245** | 15 | 23 | None | 4.6 | 5.4 |

So a node spends about a sixth less. The slowest payments say little, since each run met other work on the machine. In the worst, the machine's load was four times its cores. Blocks kept their pace, and
the profiles show nothing unusual in the store, but we did not prove the cause.

## What we got wrong, and what we kept

- At first an extra checkpoint began at three quarters of the bound. Two million accounts come just to that, so one was written some twenty blocks before the one in turn, which wrote the same
  chunks again. It now begins when seven eighths are twenty blocks away. A chain that grows fast still begins one at half.
- The first draft bounded memory only on paper. A version from before a checkpoint can hold a whole page that the checkpoint has let go, and was charged only for
  what differed. What a checkpoint frees is now charged to the versions before it, but for the last eight, which relayers ask for. And the cache shrank only when a page was added to it.
- A checkpoint still decodes and hashes each chunk that it writes, though it no longer needs the page. That is about 15 µs a payment. It is the only check that what
  reaches the disk has the hash that was agreed, before the log that could rebuild it is dropped, so it stays.
