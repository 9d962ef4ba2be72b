# Eleven nodes on one machine

**Problem.** `state-race` passed on 14 machines. On one of 32 threads it [missed two limits](swarm.md), and we had guessed at want of CPU.

## What was measured

Every five seconds: each process's CPU and page faults, the kernel's pressure figures, and the time of an fsync of our own. For each block: the slowest
payment in it. Also profiles, and the collector's trace. The guess was a part of it.

| Cause | How it showed | What we did |
|---|---|---|
| **Checkpoints** | Every rise in waits before the replay, from 1.9 s to 3.6, fell on one. The validators make them together, at 10 s of CPU each, and made two in 100 blocks. | A checkpoint rests twice as long as it works, unless memory presses. An extra one is left out if the next in turn will do. A stub takes 128 bytes, not 192. |
| **Four threads** | Execution took 45% of a core, and yet blocks took 3.7 s. The node used three cores of its four, and the machine had idle ones. Go shares threads equally, so the block took turns with the collector and the RPC. | At 1,000 a second or more, a rehearsal allows a node up to eight, where the machine has them. This is a setting of the rehearsal; the target's nodes have four cores to themselves. |
| **Replay** | Eight nodes each spent 33 s of CPU on 130 changesets. The store alone does 120 in 10 s; we put the rest down to checkpoints and page faults. | One checkpoint at a time while replaying, and the heavy part runs at a low priority. Block sync's three seconds of waiting are skipped, on chains slow enough. |
| **Fsyncs** | Mostly 1 ms, but up to 685 ms when the disk slowed, as it did after about 14 GB in three runs of six. | An import syncs every 2 MB, not 16. Beside eight writers of 50 MB/s, another's slowest fsync went from 74 ms to 8, in one trial. |
| **Fresh memory** | Up to six cores in the kernel, as eight heaps grew to 5 GB at once. The first touch of a gigabyte costs this virtual machine up to 3 s. | Not solved then. [Later](last-seconds-of-joining.md) it was moved into the fetch. |

Smaller things, each read from a profile of 20 s: LevelDB wrote its first level again every few blocks (3.7 s, now 1.2); `/block_results` was scanned twice
more after being encoded (2.3 s, now 1.2); searches went through protobuf's reflection (2.0 s). A block's trees are now written side by side. A joiner asked
peers at random for old packets, though seven of ten lacked them too, and so was ready up to 12 s late. The node's memory limit rose by 0.4 GB, for the collector.

**Huge pages** were tried within one run, on every second node. Following the chain, those that had them executed for 6.6 to 7.7 s of each 20, against 8.0 to 8.3,
and collected for 5.1 to 5.2, against 5.8 to 6.3. But their replay was slower: 10.5 to 13.2 s against 9.4 to 12.6, and we could see no gain while a heap was still growing.
We kept them, since a node grows once and runs for months.

## The runs

One of each, with `after` cut to 10 s, which the four limits do not depend on. Nothing else ran a network, but compilers sometimes did, and the
machine's own speed varied by a quarter between runs: see the last column. **So the rows do not show what each change is worth.**

| With | All ready | p99 before, and during sync | Ratio | Cores of the three validators, before the plan |
|---|---|---|---|---|
| Nothing (63e4570) | 86 s | 1.93, 3.18 s | 1.65 | 5.2 |
| Paced checkpoints, huge pages | 85 s | 1.95, 3.88 s | 1.98 | 5.3 |
| and validators uploading 30 MB/s, no block sync; other work took up to 8 cores | 81 s | 2.01, 5.65 s | 2.81 | 6.3 |
| Back to 20 MB/s; fewer checkpoints, LevelDB; the disk stalled | 82 s | 1.95, 5.35 s | 2.75 | 5.6 |
| and smaller syncs, replay at a low priority | 107 s | 2.04, 7.55 s | 3.70 | Not noted; execution was a fifth slower than in the first |
| and eight threads | **79.5 s** | 1.71, 2.06 s | **1.21** | 4.6 |

Then the scenario itself, twice, at c148730. Both passed the audit and refunded nothing, and the old set sent 15% of the bytes.

| All ready (limit 90 s) | p99 before, and during sync | Ratio (limit 1.5) | Fetch + replay | Slowest across the switch |
|---|---|---|---|---|
| **74 s** | 2.10, 1.60 s | **0.76** | 50 + 10 s | 2.9 s |
| **101 s: missed** | 1.86, 3.51 s | **1.88: missed** | 49 + 17 s | 7.8 s |

**So it can pass, and has no slack.** Of three runs with eight threads, two met every limit. The first ratio flatters us: the machine was slow before the plan, and
fast after it. In the miss it was slow throughout the sync. The same load cost the clients and gateways a quarter more CPU, and the disk slowed too.
Eleven nodes at 1.7 cores and the rest at 5 leave little with which to catch up, so what remains is to make following the chain cheaper. Its profile is flat.

### Old against new, on a machine of their own

The scenario itself, at 63e4570 and ce61171 in turn, on 32 threads of a virtual machine that ran nothing else, though its host did. A run was stopped at 560 s, and then left no figures.

| Run | Code | All ready | p99 before, and during sync | Ratio | Refunded | Seconds that its CPUs waited for the host |
|---|---|---|---|---|---|---|
| 1 | Old | Stopped | | | | 342 |
| 2 | New | **91.75 s: missed** | 1.67, 5.76 s | **3.46: missed** | 0 | 105 |
| 3 | Old | 168.5 s | 2.29, 8.89 s | 3.88 | 2,357 | 64 |
| 4 | New | 74.5 s | 1.64, 2.31 s | 1.40 | 0 | 4 |
| 5 | Old | Stopped | | | | 334 |
| 6 | New | **Stopped** | | | | 159 |

One more run, at 940ff43 on the first machine, met every limit: 73.25 s, p99 from 1.75 to 1.64 s, 13.8% uploaded, none refunded.
**In all, that code met the limits in three runs of six**, and [a later one in seven of eight](last-seconds-of-joining.md). The worse the host served the machine, the worse the run, but we do not know how far the stopped ones got.

## What it costs elsewhere

- A node's peak memory went from 5.05 to 5.53 GB here. The limit at 30 GB is 6, and that benchmark has not been run again. [The trial of power cuts has](internal-review-4.md).
- Joining with 1.5 GB, three rounds at 940ff43: 17.4, 17.7 and 20.7 times as fast as stock to ready, and a state in 8.7 to 9.8 times the floor.
- `bench-state catch-up --gb 2`, old and new side by side on four cores each of a busy machine, twice: changesets at 12.3 and 12.3 times real time before, 11.3 and 12.3 after.
  Executing went from 2.3 and 2.5 to 2.6 and 2.8. Hurrying a checkpoint that changesets had overtaken gave 12.3 as well, so we left that out.
- Skipping block sync brought a bug: such a node could not serve blocks. [A run on real machines](scale.md#the-second-attempt) found it. That run peaked at 5.51 GB, at 30 GB of state.

## Wrong guesses

- **That a faster fetch would help.** It is bound by the validators' 20 MB/s, so we raised that. The fetch took 37 s and not 47, but its 11 cores took the
  machine to 25 busy threads, and waits were 3.5 s before any other work began. Near that figure there is a cliff, probably because 32 threads are 16 cores.
- **That the disk was the cause.** In the first run it was not, at all.
- **That savings in the node would be enough.** Four runs with ever more of them failed. We had left the four threads alone because the target has four cores.

Not built: turning to a newer checkpoint in mid-fetch, which would spare most of the replay, but only when one happens to be ready in time.
