# Patches, groups and batches

**Problem.** In a fast node at f060093, reading, writing and hashing trees cost 94 to 167 µs a payment, and checkpoints 80 to 198. We wanted under 50 and under 20.
The floor is the hashing, about 6 µs in blocks of 3,000. A first write hashed all 64 leaves of a chunk. A checkpoint compressed each chunk in which one value had changed, and then unpacked and hashed it again.

## What each change gained

`BenchmarkSteadyState/skewed`: 2 million accounts, 1 GB, Zipf 1.1, and 300 blocks of 2,000 after 300 to warm up. CPU includes the SDK's cache and collecting garbage.
All five ran at once, on four cores of a crowded AMD EPYC, once each. So differences of 2 µs are noise.

| Each adds to the last | CPU, µs a payment | Of which checkpoints | Written, bytes | Allocated, kB |
|---|---|---|---|---|
| Before (130cac59) | 93 | 49 | 1,088 | 16.8 |
| Batches | 92 | 50 | 1,087 | 17.0 |
| Groups (4a921a65) | 91 | 50 | 1,161 | 17.0 |
| Patches, and no second hashing (731cb447) | 50 | 8 | 537 | 14.4 |
| Prefixes, tags, and fewer copies of the log (14c1133d) | **43** | **10** | 537 | 10.8 |

- **Batches.** A new value for an existing key commutes with other keys' edits, so a block's new values go down the tree together and fork. Insertions and deletions stay serial, since their order shapes the tree.
  It saves no CPU, and replaces two prefetchers. Run alone, writing and hashing took 13.5 µs on the clock before, and 7.2 at 731cb447.
- **Groups.** A chunk keeps eight hashes, or 256 bytes, where [all its inner hashes](store-chunks.md) would take 2 kB. A first write makes 30 hashes, and not 191.
  We expected more of it. With 2 million accounts the pages stay in memory, and most groups are hashed sooner or later: verifying fell only from 4.0 s to 2.9. We did not measure it alone on a larger state.
- **Patches.** A patch is cumulative, so a chunk takes two reads at most. An index chunk's patches are written side by side.
- **Prefixes and tags.** What was left was mostly waiting for memory. An inner node now has eight bytes of its key, and a page has a byte of each key's hash.

In one real validator at 6,000 a second (`bench-payments`, a little before 14c1133d), the trees took about 38 µs, and checkpoints 7, of 252.
In `surge.toml`, where all 32 cores are busy and a payment cost 559 µs, they took about 80 and 20 to 30. Those two leave out collecting garbage.

## A large state

| Accounts, state | Code | CPU, µs a payment | Of which checkpoints | Live heap, MB |
|---|---|---|---|---|
| 20 million, 3.5 GB | Before | 300 | 181 | 1,697 |
| | 731cb447 | 161 | 71 | 1,631 |
| | Rarer sweeps, prefixes and tags (d01265e5) | 128 | 46 | 1,677 |
| 20 million, 12 GB | 14c1133d | **127** | 47 | 1,650 |

**We did not run 30 GB,** for lack of disk. Old records add next to nothing, but accounts do: **the store costs three times what it does at 2 million, where we wanted 1.5.**
Those 84 µs would be 1.4 times for a node of 200. A payment misses the cache 0.9 times, at about 30 µs each. And a page that has been written to stays whole in memory,
so checkpoints come more than twice as often, and each writes most of the index again.

A sweep followed every checkpoint, and cost 26 µs a payment. It now waits for 128 bytes of writing for each stretch that the last one listed, and costs 7. The file is 0.2 GB longer for it.

The next step is to hold only a page's patch while it is unsaved, and leave its body to the cache. Reads would then depend on a base that a checkpoint may free, so we did not hurry it.

## Gaps that no chunk could use

`TestPatchesKeepTheDiskBounded` failed in 22 runs of 120, and once in CI: the file reached 2.26 times its first size, against a bound of 2.25. Workers take room in no fixed order, so runs differ.

| Tried | The largest file in 200 checkpoints |
|---|---|
| Sweep after an eighth of the file is written, at the latest. A wrong guess. | 2.26, as before |
| **Place patches one at a time while over a fifth of the file is gaps** | 2.14 to 2.20, in 120 runs |
| The same from an eighth | 2.14, in one |

Patches written side by side had cut up the large gaps, and left the small ones. One at a time costs a write each, so the threshold is one that a large, mostly cold store should not reach. We did not time it.
The test is unchanged. Over 3,000 checkpoints the file levels off at 2.5 times, before and after. Some of that is the state itself, whose versions and lengths no longer repeat.

## The slowest block

2,000 payments every 250 ms, for 320 blocks, with checkpoints in the background. A block here is its reads, on one core, and its writes and commit. The disk was shared.

| | Median, ms | Slowest | Slowest commit |
|---|---|---|---|
| Before | 63 | 139 | 17 |
| Now | 34 | 91 | 25 |
| Now, and reading 20 MB of chunks a second for a joiner; two runs | 43, 34 | 141, 101 | 35, 28 |
| Now, with 20 million accounts, while another program wrote 1.7 GB | 99 | 453 | 357 |

The runs were at different times. That reading, with its pacing, took a sixth of a core. The slowest commit is no quicker: it follows what else the disk is doing. Checkpoints now sync every 2 MB, and not 16, as [imports do](sharing-a-disk.md). We did not measure that alone.

**A commit keeps its one fsync.** The whole commit takes about 5 ms, so that is the most that a usual block would gain. A node does start with its store a block behind CometBFT, but "a commit that returned survives" is worth more.

## Joiners

Patches stay off the wire, so the protocol is unchanged, and a joiner keeps no bytes that no hash binds. A server unpacks a patched chunk, and sends it uncompressed: compressing it would cost a validator several times as much.

| One copy, after 1.4 million payments | Before | 731cb447 |
|---|---|---|
| Sent, MB | 901 | **1,038** |
| The server's time, s | 1.3 | **2.4** |
| The joiner's CPU, s | 10.3 | **12.9** |
| Replaying changesets, µs a payment: CPU, and on the clock | 72, 37 | 28, 11 |

So fetching is dearer, and catching up much cheaper. Three smaller things also stood in a block's way. Finding an old changeset held the log's lock over disk reads.
The catalog of a served checkpoint took 48 bytes a chunk, and takes 10. The scrub took a whole core, and takes a third.

In one run of `surge.toml`, serving took 2.5% of a validator's CPU. The slowest payment waited 2.6 s during the sync, and 3.7 s before it, when other work may have been on the machine.
The four joiners fetched 1.2 GB in 27 s, and were ready after 57. The run at 30 GB, in which the wait rose from 4.6 s to 8.0, has not been repeated.

## What could go wrong

- **A patch over a freed base.** A page that is written to in every block descends from a chunk of many checkpoints ago. So a patch is made only if the latest checkpoint holds its base.
  Without that check, `TestABusyPageIsNeverPatchedOverAFreedBase` loses data.
- **The second hashing is gone,** though [we had kept it](store-revisions.md). No test depended on it. It would catch a bug in the encoder, or a bit flipped in memory, while the log could still rebuild the chunk.
  Now a write, a proof or the scrub finds that, and the node mends itself from its peers. Plain reads check only the CRC, as before.
- **Patches inside the index chunks** were set aside unbuilt. They would save a read, but every checkpoint would write all of them again.
