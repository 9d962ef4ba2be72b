# A payment in a call of its own

**Problem.** Wallets send one payment to a request, and a validator has peers. A payment then cost 446 to 549 µs, where batches had shown 230 to 300. We wanted 200.

This reproduces it, with three validators sharing five cores of a crowded machine. Blocks have about 500 payments, and there are three or four checkpoints:

```
bench-payments --validators 3 --batch 1 --others 0.03 --rate 2500 --payments 250000 --gb 0.5 --config consensus.timeout_commit=400ms --profiles DIR
```

Run alternately, it gave **476 and 440 µs before, and 383 and 380 after.** The slowest payment waited 6.95 and 1.94 s before, and 0.65 and 0.54 after. The most memory was 5.2 and 4.8 GB, and then 4.2 and 3.9.
The last run of ours also has other changes, to the pool and the collector's pace. One saturated validator with batches, on four cores, went from 255 and 268 µs to **195 and 212,** and from 13,091 and 12,715 a second to **17,207 and 15,915.** `surge.toml` itself was not profiled.

## Stage by stage

These are the second pair's profiles. The floors are estimates, for data that is in the processor's cache.

| µs a payment | Before | After | Floor | Why it is above that |
|---|---|---|---|---|
| Signature | 45 | 49 | 45 | |
| Writing and hashing trees | 67 | 58 | 12 | Six keys, each under 22 nodes. Small blocks share few of them, and each is a wait for memory. |
| Reading trees | 30 | 27 | 3 | The same descent, at admission and again in the block |
| Checkpoints | 21 | 20 | 3 | One comes every 100 blocks, however few payments those have |
| Executing | 43 | 39 | 10 | About a third is the 3% that are no payments, and each block's own work |
| Admission and the pool | 36 | 24 | 5 | Maps and locks, and the ante handler for that 3% |
| HTTP and the wait for an answer | 44 | 30 | 8 | A third of the payments are this node's own clients'. Each has its system calls, and a goroutine that sleeps twice. |
| Gossip, consensus, scheduler | 55 | 59 | 15 | Five blocks a second, each with its votes and syncs |
| Saving results, the archive, the index | 24 | 19 | 6 | A result is 1.4 kB, and is written twice |
| LevelDB's compaction | 12 | 13 | 0 | CometBFT's formats, which a stock binary must still open |
| A reader of blocks and results | 14 | 14 | 4 | 3 kB of JSON |
| Collecting garbage | 26 | 20 | 2 | About 38 kB is allocated, and no site makes a tenth of it |
| Other | 8 | 9 | | |
| The scrub after a start | 15 | 0 | | No gain: it ended before the later runs' profiles began |

**So 200 cannot be had here by mending one part.** With the signature, trees that cost nothing would still leave 275. Without the scrub, the gain is 11 to 15%.

## What each change gained

Only the store and the huge pages were run by themselves. The others are their functions' shares of the first pair's profiles.

| Change | Gain |
|---|---|
| [Amendments](store-amendments.md), and a block's own cache in place of the SDK's | 80 µs to 53 in the store's benchmark; about 13 here |
| A connection answers plain broadcasts itself, while `net/http` waits for its next request | 56 µs to 34, with the front end |
| The archive proves only the transactions that have packets | 1.3% of the CPU to 0.6 |
| Recent hashes are in flat tables | Not separated from the pool's 37 µs to 31 |
| The heap's first gigabyte is moved into huge pages | 298 µs to 290, for two validators side by side; their trees 79 to 70 |
| Trees are written and hashed during the votes | No CPU. It takes 14 to 18 µs a payment, by the store's benchmark, out of the time from a decision to its answers. A block that is not chosen wastes it. |

**Why not an HTTP server of our own, or a handover to `net/http`?** The first must get all of HTTP right. With the second, a wallet's first query would lose its connection the quick way for good.
The connection takes only a request that is whole in one read, and asks nothing unusual. It sees that its client has gone only after a second. It is not used with TLS. From [a review](internal-review-22-votes.md) until [later work](on-the-wire.md), it did not take a connection's first request.

## Wrong guesses, and what was not built

- **Hashing a transaction three times** is under 1 µs, by arithmetic. All SHA-256, the trees' included, is 4% of the CPU. What costs is waiting for memory.
- **Sharing admission's reads with the block** would save about 1%, by the profile, and a mistake in it would fork the chain.
- **Answering `/block` from memory** would save about 1%.

## Queries

A search now decodes only the page that was asked for. The store remembers its app hash and its last proof of a store's root, and parameters are parsed once.

These are median times as a share of f060093's, in three runs of the two side by side, with 200 to 2,000 calls of each kind. The machine was crowded, and the runs differ by more than the versions do.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Simulation by RPC | 0.46 | 0.89 | 0.90 |
| Simulation by gRPC | 1.43 | 1.01 | 1.00 |
| A busy sender's search | 1.13 | 0.97 | 0.67 |
| A proof | 0.67 | 0.86 | 0.76 |
| A transaction by hash | 0.96 | 0.90 | 1.32 |
