# The last seconds of joining

**Problem.** `state-race` met its limits on one machine in [three runs of six](state-race.md). We meant to make following the chain cheaper.

## That was the wrong place

A validator's profile is flat: no saving that we could see was worth over 3%, and we made none. Stamping each line of the joiners' logs showed more.
In one run they had replayed by 61 s, and were ready at **91.5**. They stayed three blocks behind for most of that time. In another they never caught up, and waits reached 26 s.

A node that executes gains on the chain only by what is left of each second. So any work done once costs several times its length if it falls then.
While the node replays, the same work costs little more than itself, and while it waits for the network, nothing.

| Cause | How it showed | What we did |
|---|---|---|
| **Peers that are executing do not help** | For 8 s a joiner gained no block, and stood idle for a third of that. CometBFT reads a peer's height, and sends it old votes, only under the lock that execution holds. | `node/rounds` sends the commit without that lock. |
| **The joiner's own checkpoint** | 3.4 cores in all, just as the eight chased the tip. | A heavy replay makes as few as memory allows, and one at its end, before consensus starts. |
| **Fresh memory** | Up to 5.7 cores in the kernel, at the same moment. | A node that fetches a large state lets its garbage fill its limit during the fetch. |
| **Old packets** | The archive took 13 s. Packets were asked for in a map's order, each brought its whole transaction, and a response is full at 1 MB. | They are asked for in order. It now takes 2 to 7 s. |
| **Reading chunks twice** | Two fifths of the replay read and hashed chunks that the import had just hashed. | The importer fills the store's cache with the chunks of small leaves. Alone, this was the run of 91.5 s. |

The first four went in together, **so we do not know what each is worth.** From the end of the replay to ready now takes about 7 s. The replay, with its checkpoint, takes 12 to 19, where it took 10.

## The runs

The unchanged scenario, three times in a row at 61a073d. Each passed the audit and refunded nothing, and the old set sent under 15% of the bytes.

| All ready (limit 90 s) | p99 before, and during sync | Ratio (limit 1.5) | Slowest across the switch | Seconds that the CPUs waited for the host |
|---|---|---|---|---|
| 72.25 s | 1.81, 1.81 s | 1.00 | 2.7 s | 1 |
| 74 s | 1.98, 1.65 s | 0.83 | 2.7 s | 1 |
| 71.25 s | 1.84, 3.47 s | **1.89: missed** | 2.4 s | 1 |

In the miss the disk was slow during the fetch: for 15 s the median fsync took 11 to 24 ms, and not 1.

Old (617db2f) and new in turn, on 32 threads of another virtual machine, with `after` cut to 10 s. No run that finished refunded anything.

| Code | All ready | p99 before, and during sync | Ratio | Slowest across the switch | Waited for the host |
|---|---|---|---|---|---|
| Old | **None after 177 s: stopped** | | | | 1,670 s |
| New | 70.5 s | 1.78, 1.67 s | 0.94 | 2.2 s | 127 s |
| Old | 80.5 s | 1.68, 3.60 s | **2.15: missed** | 4.1 s | 10 s |
| New | 73.25 s | 1.71, 2.16 s | 1.26 | 2.5 s | 9 s |
| Old | 74.75 s | 1.66, 2.45 s | 1.48 | 5.1 s | 2 s |
| New | 78.75 s | 1.73, 1.92 s | 1.11 | 2.6 s | 96 s |

The host was far worse in the first than in any other, so that run says little of the old code.

One more run of the unchanged scenario, at a75ed47 on the first machine, was ready in 73.25 s and **missed the ratio too**: 1.83 and 3.45 s, or 1.89. We did not record its disk, and a compiler may have run beside it.

**With the two runs below, the new code has met every limit in seven of nine, but in only two of the four that ran the scenario unchanged, and was always ready within 82 s. The ratio still has no slack against a slow disk.**

## Growing the heap at once, or in step with the fetch

We expected that spreading the page faults evenly would be gentler (4bf743f). In turn, with `after` cut to 10 s:

| | All ready | Ratio | Waited for the host |
|---|---|---|---|
| At once (2b7a4a9) | 81.25, 78.75 s | 0.88, 1.12 | 39, 196 s |
| In step | 80.25, 74.25 s | **1.94**, 1.37 | 59, 10 s |

A third run in step, on the first machine, gave 77.25 s and 0.99. The 0.88 is flattered by a slow start. We kept the simpler. Our guess is that in step the faults meet the
validators' checkpoint, which begins 20 s into the fetch, but the old code's ratios vary as much with no such cause.

## What it costs elsewhere

- **Memory comes sooner.** A node that joins an idle chain with 4 GB peaks at 3.9 GB resident, where it took 0.5. It does so only if the machine, or its control group, has twice the node's limit. Its time is the same: 22.4 and 23.2 s, against 23.0 and 22.2.
- **Catching up by changesets** fell from 12.4–12.8 times real time to 10.9–11.5. Executing, which we did not touch, fell from 2.7–2.8 to 2.4–2.6 in the same runs, so some of that is the machine.
  That benchmark has no import to gain from, and leaves out the last checkpoint.
- A restart in the middle of a heavy replay may have four intervals of log to replay, and not one.

The benchmark at 30 GB was run again: see [its figures](../lab/bench/state/README.md#figures).

## Not built

- **Yielding sooner.** A validator cuts its upload only once a block is 3 s late, which is too late for the ratio. It should compare its blocks with those before it began to serve. There are now 10 s or more of readiness to trade for that. [Built later](joining-far-apart.md#yielding).
- Profile-guided optimisation, which we did not measure. It compiles every dependency a second time, and `make test` has not the minutes.
- Copying known hashes into a checkpoint's pages would spare a third of its work, but hashing them again is what checks it.
