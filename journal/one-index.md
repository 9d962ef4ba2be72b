# One index, appended

**Problem.** In the profiles of f060093, the index and LevelDB's compaction cost a standard node 458 to 767 µs a payment, which was more than executing it. A fast node's own index cost 42 to 60.
[That index](index.md) could not simply become the default. It pointed into stored blocks, so it was lost with them, did not work with `discard_abci_responses`, and read a whole block's results for one old transaction.
It also read queries in its own way.

**Floor.** A payment and its result are 1.7 kB. To walk them once, compress them and write 0.7 kB is about 4 µs, by estimate.

| Option | Against it |
|---|---|
| The fast index as the default | It breaks what a standard node promised, as above. |
| CometBFT's, with fewer keys or larger buffers | Its keys are random, so compaction rewrites them whatever their number. |
| Our own segment files | They would need their own checks for damage, torn writes and full disks, and their own scrub. LevelDB's folder has all of those. |
| **Pages and runs in LevelDB, under rising keys** | Each byte is written twice, to the journal and to a table. |

Only the last was built.

- A block's transactions and results go into compressed pages of 16 kB. They are never decoded on the way in.
- A posting is 12 bytes: a fingerprint and a page. Postings are appended to 2,048 buckets in memory, and written as a run every 30,000 payments or so. Four runs merge into one with four times the buckets. Nothing is sorted.
- The postings in memory need no log, since a start makes them again from the pages. Only the pages are synced, and only on a node whose index outlasts its blocks.
- No block waits for the index. Pruning does instead. The exception is a node that discards results, since it could not index the block later.
- An existing `tx_index.db` is not converted, which on an old chain would take hours. CometBFT's code answers from it below the log's first block.

## Figures

`BenchmarkPayments` in `node/internal/txindex` indexes 200,000 payments by Zipf 1.1, on four cores of a crowded machine. The CPU includes compaction.

| For a payment | CometBFT's (one run) | The log (16 kB) | Pages of 32 kB (two runs) | Pages of 8 kB |
|---|---|---|---|---|
| CPU | 830 µs | 9.6 µs | 10.6, 12.0 | 11.7 |
| Disk | 2,730 B | 710 B | 780 | 820 |
| A sender's 3,503 payments are found in | | 79 ms | 83, 96 | 61 |

CometBFT's searches were timed while other tests shared the cores, so they are left out; [the queries on real nodes](results-once.md#queries) compare the two.
In a saturated node's profile the index is 6 µs a payment, without its share of LevelDB's background work.

**What it costs.** A fast node's index takes 0.7 kB a payment where it took 0.1, until it is pruned. A search of recent blocks unpacks pages, where the fast index had those blocks in memory.

## What we had wrong

A fuzz test holds every search to CometBFT's own index. Reading that code, and the test, showed these:

- One event must meet **all** of a query's conditions. The fast index had asked that only of each type of event, so it found more than a stock node does.
- `tx.acc_seq='addr'` finds `addr/5`, since the kv index matches a prefix of its key. So a value has a posting for each of its first four parts.
- A later bound replaces an earlier one, and `block.height EXISTS` finds nothing.
- Our first matcher took `5stake` for 5: `big.ParseFloat` returns a number together with its error.

One of CometBFT's answers is not copied: it finds the value `a` of block 7 for `'a/7'`.

**Not measured:** an index of more than 200,000 payments. By arithmetic, a hash that is not there costs one read for each of some 35 runs at a thousand million.
