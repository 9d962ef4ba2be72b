# Rarer checkpoints, and a cheaper write

**The problem.** On two cores a varied payment must cost 0.7 of what it did in 0.4.0. The store, its disk and the collector were about half of it.

| µs a payment, at f34227ae | One validator on two cores, 4 GB, 2,500 a second, 1% steal | The largest on real machines, 30 GB, in its first 160 s |
|---|---|---|
| Checkpoints and sweeps | 58 | 43 |
| Writing trees | 49 | 52 |
| Reading them | 24 | 41 |
| The collector, with sweeping | 18 | 44 |
| LevelDB: blocks, results and the index | 18 | 30 |
| First touches of memory | 9 | 13 |
| **All of the node** | **355** | **600** |

Those are Go's profiles, divided by the load that was offered. Later in the real run the collector took 30%: that has [its own entry](store-room-to-collect.md).

**The limit** is the hashing that IAVL's format asks for: about 100 hashes a payment in blocks of 500, or 10 µs. The store by itself ends at 70 to 85, so **seven to eight times that.**

## What each change gained

`BenchmarkSteadyState/skewed -benchtime 800x -newcomers 5 -payments 500`, on two cores of a crowded EPYC, with about 2% steal. Each pair ran side by side, once. The same program took from 70 to 86 µs in different pairs, so compare only within a row.

| Change | CPU, µs a payment, before and after | Where it shows |
|---|---|---|
| **A busy chain has a checkpoint at every second or fourth interval** | 101, 89 | Checkpoints 36 to 17, and 1,226 bytes written to 740. The collector 3.9 to 6.4. This row had longer records. |
| A node is hashed in one call, padded in place | 76, 73 | 146 ns to 110 for an inner node |
| A batch's paths are read level by level first, so that their waits for memory overlap | 79, 75 | Writing, by the profile: 37 to 33 |
| The cache keeps one form of a chunk with a new key, and takes what the checkpoint writes in its place | 76, 73 | Misses: 0.16 a payment to 0.04 |
| [Folding](store-room-to-collect.md) | 65, 64 | The collector: 6.1 to 4.8. This row had blocks of 3,000. |
| **All, in two pairs** | **99, 86; 106, 84** | A joiner's replay: 77, 60; 76, 56 |

Two real validators also ran side by side, each with its wallets on two cores, with 3,000 varied payments a second, 1 GB, a limit of 4,900 MiB and 2% steal. Their signatures took the same time.
A payment cost **356 µs before and 319 after.** That flatters the new one, whose window had checkpoints for 200 blocks where the old one's had them for 300. Charged alike, it is about **333.** It also had that hour's other changes, to rounds and proposals.
Its wallets had 46 connections reset, and the old one's none. That was not traced. One earlier run of these changes had 2, and two had none.

## When a checkpoint comes

`checkpoint-interval` was chosen for blocks of a second. A fast node makes three to seven, and each checkpoint writes every changed chunk and most of the index again.

| Option | Against it |
|---|---|
| A larger default | Existing homes have 100 written down. And slow blocks would leave joiners ten minutes to replay. |
| By the clock, or by each node's memory | Nodes would have different checkpoints, and a joiner could fetch each from one peer only. |
| **By the bytes logged in the last interval** | It takes three constants. |

All nodes log the same, so they pass over the same ones. Strides are powers of two, so that a changing load cannot put a checkpoint off for ever. A quiet chain keeps every one.
A node that is short of memory, or has just made one out of turn, keeps the next too. A joiner already prefers what most peers have.

**The review expected 45 µs from dropping the early checkpoints. Those now come only when the collector lacks room.** We did not measure that alone: at these rates they seldom came.

**What it costs.**

- A restart replays up to four intervals, which is about 128 MB of log or 340,000 payments, and more if it cut a checkpoint short. At a joiner's 42 µs on the clock that is 14 s, where one such interval took 5. We did not time a restart itself.
- A query of a version that has left memory replays up to four times as much of its tree, and so does a joiner.
- The benchmark's live heap rose from 1.2 GB to 1.5, within the same bound.

## A scrub stands aside

A scrub took 9% of a restarted validator while the chain was short of CPU. It [gave way only to blocks](blocks-come-first.md), and most of a payment's cost falls between them.
It now takes a twentieth of a core at most, and not a sixth, while the process uses over a third of its cores. That is by a test with its own clock, and was not seen on real machines.
By estimate 30 GB then takes two or three hours. A scrub held its checkpoint, and so all the log after it, which would have been gigabytes. So it moves on to each new one, from the key that it has reached.

## Wrong guesses

- **The first rule never fired on a real node.** It called a chain busy from 16 MB an interval. The benchmark logged 900 bytes a payment, and Larkspur logs 380. The benchmark's records are now as short.
- **That four times the blocks would quarter the cost.** On a real node it fell by a quarter to a third. One checkpoint wrote 37,000 whole chunks for 2,900 new accounts.
  The lab's trees are built full, so a first new key splits a chunk and its sibling, in each of three ranges. That goes by the number of new keys, and should fade once every chunk has split.

## What stands in the way

| Not built | µs, by the profiles | Why not |
|---|---|---|
| Hash only the changed groups of a chunk that is written whole | 9 | Cached pages would need checksums, or [K4-9](bug-K4-9-checkpoints-not-hashed.md) returns. |
| Leave small chunks uncompressed | 9 | A state of small keys would take up to 1.6 times the disk. |
| Remember the cold index between sweeps | 3 | 20 MB more, in which one flipped bit frees live data |
| Fewer compactions | 9 | LevelDB's logs show each byte of blocks, results and the index rewritten only one to two times. |
| Fewer syncs in a commit | 4 | That is all of them, on the real machines. Each keeps a promise. |
