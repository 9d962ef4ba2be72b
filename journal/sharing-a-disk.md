# Joining sooner, and sharing a disk

*Commits after 1fe8df1 that this entry names [were lost](README.md#commits-that-were-lost), and cannot be checked out.*

**Problem.** In `peak.toml` a quorum was ready after 60.25 to 63 s, and the aim is 60. In `state-race.toml`, on one machine, the slowest 1% of payments
during sync must stay within 1.5 times what it was before, in three runs of three. **The first has not been run again at full size, and the second is still missed.**

All runs here are on virtual machines of 32 threads that ran nothing else, though their hosts did.

## Ready before the burst

A burst lasts from 50 to 60 s after the plan. A node that executes gains nothing during one, which probably explains why every run ended just after 60. So the real aim is 50.

b823727 made three changes.

- A node keeps 16 requests open, three to a peer, where it kept nine and two. In the simulation of that scenario's swarm the fetch takes 17.8 s.
- It asks for the index 1,024 chunks at a time, not 128.
- It no longer waits for its own checkpoint before it starts consensus. The checkpoint has every core until the first block, and then goes on at leisure.

We ran `peak.toml` cut down to four old and four new validators, with four threads each, and with only its delays for faults. Validators were allowed 50 MB/s, to stand for more of them.

| Code | Fetched after | Replay | A quorum ready | |
|---|---|---|---|---|
| 01c05c8 | 45 to 47 s | 23 to 28 s | 80.5 s | The disk was slow, and the machine's memory untouched, so this row overstates the gain. |
| b3c7f8b, with e1c2917's change | 21 to 22 s | 7 to 8 s | **32.25 s** | This also has [the store's revisions](store-revisions.md). |
| The same, with two workers for the checkpoint and not four | 28 to 30 s | 8 s | 42.5 s | The host was busier. The replay was no shorter, so we left it out. |
| 97cf144 with a first form of that change, at 20 MB/s, and each joiner held to four CPUs that others also used | 38 s | 12 to 16 s | 63.75 s | The replay ended in the burst, and the nodes were ready when that was over. |

These show the phases, and not what 28 joiners would do. Fixed waits are small: about 2 s until the first data chunk, and 2 to 5 s from the last changeset to ready.
Verifying is 58% of a fetch's CPU, and nothing else in the profile is large.

Joiners replay the whole chain there, since the validators' checkpoint of block 100 takes about 40 s at leisure, and is not ready when they choose. Turning to it later was not built: it comes as the fetch ends, and most pieces would have to be asked for again.

## `state-race.toml`

Old (1fe8df1) and new in turn, with the scenario unchanged. No run refunded anything, and the old set sent at most 16.3% of the bytes.

| Code | All ready (limit 90 s) | Ratio (limit 1.5) | Slowest across the switch |
|---|---|---|---|
| Old | 79.25, 71.25, 78.5 s | 0.73, 1.03, **1.61** | 4.26, 2.54, 3.66 s |
| 6275527 | 61.5, 71.5, 68.5 s | 1.23, **2.48**, **2.02** | 1.39, 1.77, 1.49 s |

With 6275527 the slowest 1% waited 0.77 s before the plan, and 0.94 to 1.89 s during sync. A quicker chain has made the limit harder: it now allows 0.4 s more.

Later, the same again. Each run passed the audit.

| Code | All ready | p99 before, and during sync | Ratio | Slowest across the switch | The disk during the fetch |
|---|---|---|---|---|---|
| Old | 88 s | 2.32, 4.45 s | **1.92: missed** | 3.12 s | Slow for 35 s |
| e1c2917 | 54.5 s | 0.78, 0.77 s | 0.99 | 1.49 s | Slow for a moment, after 30 s |
| Old | 72.75 s | 1.73, 1.78 s | 1.03 | 2.49 s | Quick |
| e1c2917 | 62.25 s | 0.82, 2.81 s | **3.42: missed** | 2.27 s | Slow for 35 s |
| Old | 73.75 s | 1.68, 2.11 s | 1.25 | 5.81 s | Slow for a moment |
| e1c2917 | 56.25 s | 0.79, 0.77 s | 0.97 | 1.81 s | Slow for a moment, at its end |

Five more runs were for diagnosis, with `after` cut to 5 s. The ratio was 1.09 at b823727, 1.12 and 0.83 at 97cf144, and 1.03 with a first form of e1c2917; all were ready within 63 s.
In the last two of those we had meant to cap the disk, but the cap had no effect. The fifth, at b823727 without growing the heap early, lost its figures to a mistake of ours.

## It is the disk

Every two seconds we noted the CPU of each role, the bytes written, and the time of an fsync of our own, beside the stages of each block.
**In both runs that missed, an fsync took 15 to 50 ms on average, and not 2.** A block needs about ten. The machine writes 500 MB/s during the fetch, and at times its disk takes only about 370.
CPU was not the cause: with 25 threads busy, half of them in the kernel for fresh memory, the ratio was 1.09 and 1.12. Nor were the joiners' mempools and blocks, which came after the window had closed.

## Pacing the import made it worse

e1c2917 has an import write on beside a sync, up to 16 MB, and rest when syncs are overdue for their size. In a simulation of eight imports of 55 MB/s, on a disk that falls to 250,
a block's ten fsyncs took at most 0.35 to 0.55 s, against 1.24 before. We merged it on that alone.

Then we tried a real disk, with eight writers of 80 MB/s for 55 s. The disk slowed when it would, so the runs did not meet the same.

| Ten fsyncs | Median | 90th percentile | Slowest | Written |
|---|---|---|---|---|
| Syncing every 2 MB | 11, 12 ms | 272, 286 ms | 342, 890 ms | 29.7, 33.1 GB |
| Paced | 6, 11 ms | **1,005**, 16 ms | **2,232, 1,257 ms** | 28.9, 32.9 GB |

**The simulation's writers never made up for lost time, and real ones do.** After a rest they fill the 16 MB at once, and a sync of that size is allowed eight times as long, so the queue stays deep.
With writers of 300 MB/s on a disk that falls to 400, the simulation agrees: 2.5 s paced, and 0.83 before.

**So we took e1c2917 back,** and an import syncs every 2 MB again. The scenario has not been run since.

## What is left to try

- Keep an import's syncs small, and lower its *rate* while they are slow. It must not starve a node that has an uneven disk to itself.
- Have a validator [yield](joining-far-apart.md#yielding) when its own fsyncs slow down. In the run that missed, the machine went on writing about as fast as the disk allowed.
- Until then, keep a joining node off the disk of a validator.
