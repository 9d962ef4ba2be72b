# Results are encoded once

**Problem.** At f060093, answering those who watch blocks cost a standard node 190 to 380 µs a payment, and a fast one 39 to 50. CometBFT also encoded and wrote each block's results twice,
and on a standard node spelt out every transaction's events, all on consensus's thread. Only fast nodes shared an answer among clients, and not if it was asked for by GET or by subscription.

**Floor.** A result is 1.4 kB, or 2.5 kB as JSON. One encoding, one write and one spelling are about 6 µs, by estimate.

## What each change gained

These are wall times from single runs of the benchmarks in `internal/results` and `node/internal/rpc`, on cores that other tests were using. Trust only the ratios.

| µs for a payment | Before | After |
|---|---|---|
| `/block_results`, spelt from the stored bytes without decoding them | 122 | 6.6 |
| `/block` | 10.5 | 2.5 |
| A `NewBlock` event | 650 | 44 |
| A `Tx` event | 1,200 | 68 |
| Parsing a broadcast | 19 | 3.1 |

The first four are now also paid once for all clients. These were not timed apart:

- The second copy of the last results is not written. A start makes it from the first, if it crashed between the application's commit and CometBFT's.
- Every node publishes events off consensus's thread, and those of transactions only if somebody may be listening.

Events were first shared through a cache of 16 MB. The test that a sent event takes no memory refused that, so the cache is held weakly.

## What is left

These are from the profiles of one fast validator, with one client that reads every block and its results.

| µs for a payment | Saturated, batches of 100 | 4,000 a second, a request each, on a busier machine |
|---|---|---|
| Encoding and saving results | 3.5 | 5 |
| [The index](one-index.md) | 6 | 6 |
| LevelDB's flushes and compaction, of all databases | 10 | 15 |
| Encoding `/block` and `/block_results` | 7 | 12 |
| HTTP, and a broadcast's JSON | Under 3 | About 70 |

- **A request for each payment is far above the aim of 15 µs.** Its socket's reads and writes alone are 20. Most of the rest is `net/http`. An HTTP server of our own might halve the total, and was not built:
  it would face the public, and only the one node that is asked pays the cost.
- **Blocks and results still pass through compaction,** since each block also writes small keys at the other end of its database. Compaction is 5 to 9 µs of the row above. Files of our own would save that,
  but stock tools could no longer read the home, and repair, backups and `data/history` would each have to learn them. They were not built.
- Results are still encoded and synced on consensus's thread. They must be on the disk before the application commits, since after that they cannot be made again.
- Hashing results twice, for CometBFT and for `vouch`, is 1 µs in all. The archive's scan is under 1 where there are no packets. Both were left alone.

## Queries

`bench-payments --queries` times 28 kinds of call. By far the worst were those for a transaction or a block by gRPC and REST: 11 to 15 ms at f060093, where `tx` by RPC took 0.2.
The SDK fetches the whole block to date a transaction, and did so through JSON. Its services now get blocks and transactions directly.

These are medians of 41 calls, in ms, after 6,000 payments. The machine was so busy that two runs of one program differed by up to three times. The fast node was run three times each, and the standard one once.
The new fast node's blocks were also about a quarter of the size, and the standard one's a half, which flatters every row that reads a block.

| | Standard, f060093 | Now | Fast, f060093 | Now |
|---|---|---|---|---|
| A balance, RPC | 0.27 | 0.17 | 0.26 to 0.55 | 0.20 to 0.24 |
| An account, gRPC | 0.27 | 0.27 | 0.22 to 0.40 | 0.26 to 0.33 |
| A proof | 0.33 | 0.27 | 0.27 to 0.61 | 0.28 to 0.56 |
| A simulation, gRPC | 0.55 | 0.58 | 0.48 to 1.1 | **0.59 to 1.4** |
| A transaction, RPC | 0.21 | 0.20 | 0.19 to 0.34 | 0.23 to 0.39 |
| A transaction, gRPC | 17 | 1.7 | 11 to 15 | 0.8 to 1.1 |
| A busy sender's, RPC | 4.6 | 1.8 | 1.4 to 2.1 | **2.1 to 2.7** |
| A busy sender's, REST | 56 | 8.7 | 40 to 44 | 7.5 to 11 |
| A block, gRPC | 15 | 1.1 | 11 to 13 | 0.9 to 1.7 |
| A block's results | 25 | 2.1 | 4.2 to 6.1 | 1.6 to 2.0 |
| A commit | 0.30 | 0.40 | 0.30 to 0.44 | **0.33 to 0.94** |
| The status | 0.31 | 0.33 | 0.29 to 0.40 | **0.31 to 0.68** |

A fast node's search of recent blocks by RPC is slower, since it unpacks pages that the former index had in memory. Simulations, `commit` and `status` were slower in each of these pairs, and quicker in an earlier pair of fast nodes. Only a quiet machine can settle those.

## The standard node

One saturated validator on three cores, with 2 million accounts, cost 783, 919 and 794 µs a payment, and committed 1,934, 1,485 and 1,765 a second. That includes the same day's work on signatures and the pool.
The machine was overloaded in the last two runs. The aim of 2,500 is missed. The node uses only 1.5 cores, because the application's lock is held four fifths of the time: half for blocks, and half for the ante handler at admission.
