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
