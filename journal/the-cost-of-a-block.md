# What a block costs, apart from its payments

**The question.** A validator with 30 GB spent 844 µs on a varied payment when blocks came every 0.22 s, and others had spent 430 to 670. Should [the pause](no-pause-under-load.md) be longer when a node is short of CPU?

Fast validators with `GOMAXPROCS=2` shared four cores under a steady, varied load, and only `chain.block_time` differed. Their CPU time was read over 32 s. Homes were in memory, and no delay was added. **Each row is one run.**

| Validators | State | Payments a second | A block every | Steal | ms of CPU a second | µs a payment | Median wait |
|---|---|---|---|---|---|---|---|
| 6 | 100 MB | 600 | 0.21 s | 1% | 342 | 570 | 0.20 s |
| 6 | 100 MB | 600 | 0.49 s | 12% | 311 | 518 | 0.40 s |
| 6 | 100 MB | 600 | 0.99 s | 4% | 275 | 459 | 0.71 s |
| 3 | 700 MB | 1,500 | 0.21 s | 3% | 629 | 419 | 0.19 s |
| 3 | 700 MB | 1,500 | 0.99 s | 3% | 510 | 340 | 0.71 s |

So one more block costs **18 ms** in the first network and **32 ms** in the second. It grows with the load or the state, presumably because a busy account and the top of each tree are written once for each block.
Between the first network's profiles, execution with the trees' hashing has the largest part of the difference, and consensus about half as much. No one function stands out.

Blocks of a second save a fifth of the CPU, and add half a second to a payment's wait. That is 80 to 110 µs, so **it does not explain the 844 µs.** That run also had a larger state, real disks and virtual machines' dearer system calls. Those were not measured here.

## The pause stays as it is

| Option | Verdict |
|---|---|
| A proposer that is short of CPU pauses for longer | Not built. Once the quorum is short, execution spaces the blocks by itself: [eight starved validators](why-rounds-end.md) went from 0.25 s to over a second, and [Larkspur's](larkspur-at-its-peaks.md) took 0.8 s or more. The saving has then been had already. |
| A quick proposer pauses for the slow ones | Not built. It would lend them a fifth at most, and let a third of the power slow every payment. It would also be a second rule that steers load. |
| Always pause | It is the operators' choice today: with a `timeout_commit` of 5 s, a busy chain makes a block a second. |
