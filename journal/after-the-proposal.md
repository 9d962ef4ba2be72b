# After the proposal: trees, execution and results

**Problem.** Of 490 µs for a payment in `surge.toml`, 174 went on what follows a proposal: trees 65, execution with IBC 64, the collector 24, and the index, LevelDB and checkpoints 21.
We wanted half of that, a varied load at 1.25 times the plain one, and a standard node that carries 2,500 a second.

**The half was missed.** Checkpoints fell to about a third. Reading and writing trees did not fall, and the rest fell little.

All figures are from five cores of a crowded virtual machine, where the same code's cost moves by half within minutes. So runs were side by side on the same cores, and each figure is one run.
Even so, three programs that hardly differed gave 99, 85 and 85 µs. Small changes were compared within one process, by drawing a variant for each block.

## Before and after

`bench-payments --validators 1 --gb 1 --rate 3000 --payments 240000 --config consensus.timeout_commit=500ms`, which makes blocks of about 700. These are µs in the profile, at 19% steal.

| Pair | | Signature | Checkpoints | Writing trees | Reading them | Execution | Collector | Index, LevelDB and results | The whole node |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.3.0 | 74 | 64 | 63 | 30 | 29 | 23 | 36 | 434 |
| | 6ec49701, whose heap grew by steps | 73 | 22 | 62 | 30 | 19 | 36 | 30 | 388 |
| 2 | 0.3.0 | 73 | 49 | 64 | 29 | 30 | 20 | 39 | 471 |
| | **30d5da4d** | 75 | **19** | 60 | 30 | **20** | 20 | 31 | **384** |

In the second pair those parts came to 231 µs and then 180. The later program spent 25 more on touching memory ahead, in this first minute.
0.3.0 paid for that within the other columns, so it may be all of the gain in execution and in the index. The whole node includes changes to admission and HTTP.

**A varied load cost 1.31 times a plain one,** 550 µs against 420, side by side at 6ec49701 with a request for each payment. Of the 130, checkpoints were 45, the collector 36, execution 16 and writing trees 14.

**Queries,** by `--queries --against` on 200,000 accounts at 2,000 a second, in one run: 25 kinds of 28 took 0.74 to 0.98 of 0.3.0's time. Two searches and `block_results` took 1.2 to 1.3, which we did not trace.
That run's 11 s of load cost 373 µs a payment against 0.3.0's 315, one after the other. That was not traced either.
An earlier run had no `--rate`, and so gave the later program blocks about three times as large. Whatever reads a block took up to 2.6 times as long.

## The roofline

A block of 1,000 uneven payments gives new values to about 1,900 leaves, half of them in the SDK's two indexes, and adds 1,000 records.

| For a payment | Count | At best, µs | Measured, with a signature at 53 |
|---|---|---|---|
| Hashes of new paths | About 32 | 3.2 | 9 |
| Hashes of a path's siblings, for the 55% of writes that are a key's first since a checkpoint | About 32 | 3.2 | 4.5 |
| Nodes, paths and chunks that are not in a core's cache | About 100 waits for memory | 10 | About 35, with the next row |
| Allocated, by the whole node | 27 kB; about 40 in 0.3.0 | | |
| Results, encoded once, and saved by CometBFT and by the index | About 1 kB | 2 | 26 |

The counts are arithmetic, but for the bytes. In the profile no line of the trees has 3 µs. **The bottleneck is waiting for memory,** in some thirty places.

## Checkpoints

0.3.0's store cost 58 µs where 0.2.0's had cost 46, because [each patch was read back](bug-K4-9-checkpoints-not-hashed.md). That unpacks and hashes a whole chunk, 190 hashes, for the sake of one leaf.
With small blocks and 2 million accounts it was far worse than that entry says: 60 µs of a real node's 424.

| Change | By itself |
|---|---|
| **Checksums in memory** (4e399dea). A patch is made only of an amendment's paths and the former outline. Each now ends in a CRC, which is checked whenever it is copied. | 82 µs to 17, in `BenchmarkSteadyState` with blocks of 1,000 |
| **No Huffman tables for a chunk under 8 kB** (001949cd) | To compress 33 balances, 21 µs to 5, at the same size. For 33 accounts, 34 to 8, and 12.5 to 1.6 to unpack them, but they take 14% more room. |
| **Workers rest after 4 ms,** not after each index chunk (4a9406a4) | 71 µs to 50, in real nodes under a varied load. The number of checkpoints in a profile may explain a part. |

**What it costs.** A bug in the patch's encoder is now found by tests and by the scrub, and no longer as the patch is written. A flipped bit is found as before, or sooner: `TestNoPatchKeepsABitThatChangedInMemory` spoils every seventh byte in turn.

With 6% of payments opening an account, and all but the third change, the benchmark's store fell from 145 µs to 67. Its file grew from 682 MB to 700, and a copy for a joiner from 629 MB to 632. The joiner's CPU fell from 16.4 s to 14.0, and its replay from 115 µs a payment to 100.

## A varied load

- **A first-time recipient** sent a payment to the SDK's decoder and handler. The ledger now has x/auth's keeper open the account, since each release numbers accounts differently.
- **Several messages** sent it to BaseApp. If all are of listed kinds, the ledger now does the ante handler's part. A transaction that fails runs twice, as one of a single message did.

With those, execution under `--varied` fell from 51 µs to 32, in separate runs that were scaled by their signatures.

**What is left is new keys.** A new account is three, at random places, and a first coin of a denomination is another. Each has its chunk unpacked, hashed, compressed and written whole.
In a generated state every chunk is full, so the first new key splits it, and the cut by height splits its sibling too. Short runs meet little but that case.
A patch that can hold a new key would cure it, but needs a third extent for each chunk and a new format. It was not built.

## The standard node

At 2,500 a second it has 400 µs of the application's lock for a payment. By the profiles of a scaled-down `default-rate.toml`, with a signature at 42 µs, the block takes 135, the check 100, relayers' simulations 18, rechecks 15 and the trees about 20 by the clock.
On a quiet machine, before any of the changes below, a typical payment's block took 775 ms, and the slowest payment 9.3, 3.8 and 38.4 s.
Over four fifths of the time under the lock is the SDK's code, and a third of it is Go's allocator.

| Change | Of the time under the lock, by the profile before it |
|---|---|
| **Fresh memory is touched ahead, on another core** (0b5331ba, 6ec49701) | While the heap grows, 15%: the block and the check took 4.2 and 4.7 signatures' time, and then 3.8 twice |
| The pool no longer ran the ante handler on each transaction with a wrong sequence | 8%, in an overload |
| Reads of a tree are remembered under its hash, so a block uses those of its checks (5c453702), and the rest are read ahead | Up to 5% |
| An account is unpacked in two allocations (1c482857) | Up to 2% |
| Go samples an eighth as many allocations (7609755c) | 1.5% |
| A proof from the chunked store takes no lock (8c901937) | Not measured |

Only the first was measured afterwards, and not side by side. **The whole scenario was not run with these.**

**Fresh memory was the surprise.** This machine gives its free pages back to its host, so a gigabyte of huge pages costs 2.5 s to touch. As a load begins the heap grows by over three.
At 70 kB a payment that is up to 175 µs under the lock, for a quarter of a minute. The node also asked for huge pages just then, which gave back all its room for garbage. It now asks as soon as its state is large.

Not built:

- **Checks beside the block,** as simulations by gRPC run on a stock node. It would free a third of the lock, and is the only large gain that we know of. But an ante handler that shares memory with a block could then spoil that block, so it stays the fast node's.
- **Checking a peer's transaction only before proposing it.** With two validators it would spare a quarter of the checks.
- **Formatting the log on another thread.** ibc-go's lines take 3% of the lock, but a crash would lose the last of them.

## What failed

| Tried | Result |
|---|---|
| **Growing the room for garbage by a step at each collection** (0b5331ba; removed by b7bd213a), to spread those first touches | The collector went from 23 µs to 36 in the first minute, and was 76 under a varied load. The live heap grows as fast as the steps. |
| Walking 24 keys down the tree in step, so that their waits for memory overlap | 4% of a block's reads and writes, for 40 lines |
| Decoding a chunk's one-byte numbers with no call | Nothing |
| Padding SHA-256's input ourselves, and reading the digest's saved state | A fifth of each hash, or 3 µs. But the app hash would rest on an encoding that Go does not promise to keep. |
| **A table of multiples for each busy account's key,** which leaves a signature 84 additions and no doublings | Those additions take 40 to 47 µs with gnark-crypto and 56 to 61 with decred's library. libsecp256k1 does the whole in 44 to 46, and has no call for such tables. |
| libsecp256k1 with `-O3 -march=native` | 46 to 48 µs |

So the signature stays as it is. We also guessed that the collector's assists slowed a standard node's blocks. There were none in its profile.

Relays are a third of a fast node's execution, all in ibc-go's own handlers. No part of that is much over a quarter: the proof, the transfer, the acknowledgement and the log.
CometBFT's results are compressed twice, since each of LevelDB's first tables spans all the state's keys. To avoid that would change what a stock node can read.
