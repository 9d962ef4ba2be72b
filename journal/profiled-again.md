# Profiled again: the collector at full size, and a flat rest

**The problem.** A payment cost a validator 360 to 371 µs in `surge.toml`, where half of 0.3.0's is 265. [At full size](at-full-size-again.md) it cost about 600, and both targets collapsed.

**The 265 was missed: with 2 million accounts and a plain load, all of this gains about 2%.** What was found is that a large or varied state makes the collector the bottleneck. That cost fell to about a third with 20 million accounts.

## What the report's figure counts

It is the median, over every fast validator, of its whole process's CPU, the kernel's part included, while it is in the set under load, for each payment saved meanwhile.
So it has relayers' queries, the lab's readers, the serving of joiners, a scrub that is still running, and each block's fixed costs. It has none of a joiner's own sync.
At 400 a second, a validator of `surge.toml`'s network kept 0.3 cores busy. By its profile about half of that does not grow with the load, which is 30 µs a payment at 5,000 a second.

## Where the µs go

All at 76aa2890, on six cores of a crowded Xeon. A signature takes 55 µs there alone, and about 80 in a busy node.
The first two columns are `perf` on `surge.toml` cut down to two validators at 3,500 a second, before any plan. Each is of the validator that relayers do not ask. Of two, each takes half of the wallets, where one of four takes a quarter.
The third is Go's profile of `bench-payments --validators 1 --cores 5 --accounts 20000000 --gb 4.2 --rate 6000 --batch 10 --payments 720000 --config consensus.timeout_commit=500ms`.

| µs a payment | Plain | Varied | 20 million accounts |
|---|---|---|---|
| Steal | 5% | 1% | 7% |
| Signature | 84 | 74 | 79 |
| Writing trees | 52 | 59 | 72 |
| Reading them | 24 | 24 | 39 |
| Checkpoints and sweeps | 16 | 23 | 47 |
| **The collector** | 17 | 21 | **91** |
| HTTP, waiting wallets and gossip | 53 | 48 | |
| Admission, settling and proposing | 37 | 36 | |
| Executing payments | 18 | 19 | |
| Executing IBC and other messages | 17 | 21 | |
| Results, the index, the archive and LevelDB | 31 | 30 | |
| Go's scheduler, its monitor and growing stacks | 19 | 17 | |
| Consensus, p2p, the signer, the block store and the WAL | 16 | 16 | |
| Serving blocks, a scrub, first touches and the rest | 10 | 16 | |
| **All** | **394** | **404** | **450** |

Across those rows, in the plain load: the kernel 39, the allocator 32, SHA-256 29 and Go's maps 16. A payment allocates about 50 kB, and no line of that has a tenth.
Relayers add about 45 µs to the validator that they ask.

**The roofline.** A load that misses the core's own cache takes 135 to 150 ns here, even within 8 MB, and 11 ns if sixteen are under way at once. Nearly all of ours depend on the one before.
Beside the signature, the largest function is SHA-256's, at 5%, and the next has 3%. To reach 265, everything but the signature must lose a third.

## The collector

On real machines it took 30 to 50% of starved 8-core validators with 20 million accounts, and 34 to 46% of 2-core ones under the varied load. It is *live objects × garbage ÷ room,* and all three were bad.

- **Room.** 2.2 to 3.4 GB were live under a limit of 4.85, on machines of 8 and 32 GB. So a collection came every 25,000 payments.
- **Objects.** There were 11 to 16 million. Once a chunk has had a new key, every write to it makes nodes until the next checkpoint, and that was counted in blocks. So slow blocks made collections longer, and those made blocks slower.

| Change | By itself |
|---|---|
| **The limit follows three times what is live,** while a quarter of the machine and of its cgroup stays available (24c9168d, fc71b363) | In the third column's run, with the smaller changes below: 450 µs to 389, and the collector 91 to 36. The node took 9 GB. |
| A large state gets a part of that for its cache, and for unsaved changes (2d0f80f9, fc71b363) | 389 to 385, and then 377. Those are single runs, so it may be noise. The slowest wait was 1.8, 1.3, 1.0 and 0.6 s in the four. |
| **Keys and short values lie within their nodes** (2d0f80f9) | 2.7 million objects to 2.4, after the same 36 blocks |
| **A checkpoint comes sooner where the index is small** (the same) | With the last row: 3.65 million objects to 2.40 on average, and 4.8 to 3.0 at most. A collection took 0.77 s, and not 0.95. |
| Versions over 24 blocks and 20 s old keep a quarter of their room (the same) | Not measured. Above 3,000 a second, 20 s fill all of it. |
| LevelDB's write buffers are used again, a new block is served from memory, and chunks are verified in place (4eaa3390, 91800858) | About 9 kB of 80, by the profile before them |

The first run with the new limit shared its cores with tests of low priority. The counts of objects are from `BenchmarkSteadyState`'s ledger, with 5% of payments opening an account, blocks of 3,000 each second, and a collection forced after every twelfth.

**On healthy cores the earlier checkpoints lose.** Old and new ran as two validators of two cores, with 2,000 varied payments a second, a `checkpoint-interval` of 300 and 6% steal.
Over 80 s the new spent 47 µs a payment on checkpoints, while the old put all of its own off. The collector took 20 and 21, though the new one's last collection took 1.0 s and the old one's 1.6.
So that rule is insurance against slow blocks on slow memory. We could not make this machine as bad as those, and it had not run on them when this was written. If it does not pay there, tie it to the collector's share of the CPU.

**What it costs.** The earlier checkpoints took that ledger from 84 µs to 95, and wrote a third more. By arithmetic they do not happen at `surge.toml`'s steady rate.
Borrowed memory has to be touched once, which a virtual machine may charge 2.5 s a gigabyte for. A node on a large machine now often has more than the manual says it needs, unless `GOMEMLIMIT` caps it.

## The rest

| Change | µs a payment, before and after, in one pair |
|---|---|
| A chunk's shape is decoded in one loop (38a44a79) | 2.8 µs to 1.3 for a chunk in the cache, but only 9 to 7 in a node |
| A node has more of its key, and is linked with no fence (the same) | Writing trees: 50 to 47, with the row above |
| A sweep sorts by radix, and a scrub starts no goroutine for each chunk (the same) | They were 1.3 µs, and 0.6% of a validator. Not measured afterwards. |
| A key's address is remembered, and nothing is copied to check a signature (62b36ff3) | Admission and reading ahead: 35 to 33 |

Old and new ran **as the two validators of one network,** in both orders, once each, so they had the same blocks and the same noise. Leaving out what depends on who is asked, the new cost 0.98 of the old under the plain load, and 0.96 under the varied, at 1 to 11% steal. One of the plain runs had only the earlier of these changes.
One more such run is left out: its host took 60 to 100 µs a payment in page faults, and the chain fell behind.

## What failed, and what was not built

| Tried | Result |
|---|---|
| **Profile-guided optimisation,** from 50 s of the same load | No gain in two pairs. In one, writing trees took 59 µs against 48, partly since inlining put SHA-256's state on the heap. It would also rebuild every dependency. |
| Go's former collector (`nogreenteagc`), since a fifth of a starved node was one load in the new one | 0.35 µs an object, against 0.32, in different runs |
| That fewer instructions would do. We expected 16 µs from the trees. | We got 5. What is spared of instructions mostly shows up as waiting for memory. |

| By arithmetic alone | Gain in `surge.toml` | Why not |
|---|---|---|
| Verifying a block's signatures as one equation | 6% | It needs each signature's whole point, which costs the first node half as much again. Batches must be of a block's size, so peers' payments would be admitted unverified. |
| Eight signatures at once, with AVX-512 IFMA | Up to 15% | No well-kept library has it. Consensus would rest on our own assembly. |
| Amendments of index chunks | 7% with 20 million accounts | Some 300 lines, in the part that decides what a checkpoint may free |
| Nodes in slabs | Most of the marking | A dead node in a live slab keeps its children's slabs, and so all earlier versions. |
| Results in a database of their own, which needs no compaction | 1.5% | A stock node could not read them. |

**The next step for the collector** is to let a chunk that has had a new key take amendments again, before a checkpoint has saved it.

## The slower searches

[One run](after-the-proposal.md) had two searches and `block_results` at 1.2 to 1.3 times 0.3.0's time. Those take time in proportion to the block, and the benchmark did not say whether the two networks' blocks were alike. It now does.
With equal blocks, of 423 to 429, **there was no such loss** in three runs at 0 to 15% steal, one of them in the other order.
`block_results` took 1.00, 0.95 and 0.96 of 0.3.0's time. By RPC, a search by height took 1.13, 0.93 and 0.93, and one for a busy sender 0.96, 1.14 and 0.99. By gRPC and REST every search took 0.47 to 0.98.
So a single run moves by 15%. Unequal blocks may explain the rest of that one, whose sizes were not kept.
