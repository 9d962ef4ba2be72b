# Headroom: the timings after the pipeline and the door

The aims were half of 0.3.0's CPU for a payment, a varied load at little more than the plain one, and no collapse under overload.
The changes have their own entries, with what each gained alone: [admission](one-pipeline.md), [the door](one-door.md), [the wire](on-the-wire.md), [after the proposal](after-the-proposal.md) and [the path](a-shorter-path.md).
This has the runs of them together, on a machine of 32 AMD EPYC cores that ran nothing else, in turn with the older version. Every run is listed. **They are of different commits,** since the work went on meanwhile.

## `surge.toml`

`changeover rehearse lab/scenarios/surge.toml --replay never`, each version under its own lab. This is 4 validators handing over to 4 on one machine, and not the full size. Every audit passed, and no payment was refused.

| Version | Steal, CPU s | Slowest: before, syncing, switch, after | The same, of the chain's own | µs a payment |
|---|---|---|---|---|
| 0.3.0 | 70 | 2.2, **4.1**, 4.0, 1.9 | | 565 |
| 99527130 | 8 | 1.6, 1.2, 1.6, **2.8** | 0.6, 0.6, **1.6**, 1.3 | 360 |
| 0.3.0 | 4 | 2.4, 1.6, 2.5, **2.5** | | 499 |
| 99527130 | 14 | 1.7, **2.1**, 1.8, 1.7 | 0.7, **2.1**, 1.6, 1.5 | 366 |
| 0.3.0 | 107 | 2.5, 2.3, 2.9, **3.1** | | 553 |
| 99527130 | 13 | 1.6, **3.1**, 1.9, 2.1 | 0.7, **3.1**, 1.9, 1.2 | 371 |

**A payment costs 0.66 of 0.3.0's by the medians, and 0.73 of its one quiet run. Half was needed.** The floor is 65 µs. The slowest wait is within 0.3.0's range, so no gain is shown there. It met the needed 3 s in two runs of three, and the chain's own 2 s in one.

| 99527130's three runs | |
|---|---|
| A payment: typical; the slowest 1%, ms | 512 / 497 / 528; 996 / 1,470 / 2,415 |
| Of the slowest 1%, the wait for a proposal | 448 / 709 / **1,302** |
| Joiners had their state: half; the last, s from the plan | 37 / 36 / 44; 38 / 43 / 47. The limit with the cap on uploads is 17. |
| They were ready: half; the last | 39 / 37 / 46; 41 / 45 / 50 |
| A validator: computing, in the kernel, wanting a core, on disk, waiting | 52%, 9%, 21%, 1 to 2%, 16 to 18% |
| A joiner | 37 to 41%, 10 to 22%, 15 to 17%, 1 to 7%, 25 to 32% |

In the two slower runs the slowest payment came while the joiners synced, and waited 1.4 and 2.1 s for a proposal. **Why was not traced.** An old validator leaves in that stage, and proposals are now bounded by their time to run, so those are the first places to look.

On 20 cores of another machine, at 59dbf220 and 2% steal, one run's slowest took 3.3 s, and the chain's own 1.9 s, at 431 µs. That meets the needed 5 s.

### For 0.4.0

The same command ran at bebf6c9f, in turn with 0.3.0. Every audit passed, no payment was refused, and no packet was refunded.

| Version | Steal, CPU s | Slowest: before, syncing, switch, after | The same, of the chain's own | µs a payment | Two-thirds ready, s |
|---|---|---|---|---|---|
| 0.3.0 | 12 | 2.1, 1.9, 2.3, **2.7** | | 525 | 51 |
| bebf6c9f | 11 | 1.5, 1.7, **1.9**, 1.9 | 0.7, 1.2, **1.9**, 1.3 | 343 | 47 |
| 0.3.0 | 8 | 2.1, 1.7, 2.3, **2.4** | | 517 | 47 |
| bebf6c9f | 6 | 1.8, 1.2, 1.7, **1.8** | 0.7, 0.8, **1.2**, 1.1 | 355 | 42 |
| 0.3.0 | 108 | 2.2, 3.1, **7.5**, 2.0 | | 540 | 57 |
| bebf6c9f | 14 | 1.6, 1.2, **2.0**, 1.7 | 0.6, 0.6, 1.1, **1.2** | 364 | 40 |

**All three runs meet the needed 3 s, and the chain's own 2 s. A payment costs 0.68 of 0.3.0's, where half was needed.** A hundred seconds of steal is 1% of a run's CPU.
[The varied load](#the-varied-load-for-040) costs 1.21 times as much by the medians, though it ran a little earlier, on another commit and machine.

## `surge.toml` with a varied load

`changeover rehearse lab/scenarios/surge.toml --set load.varied=true --replay never`. 0.3.0's lab has no such load, so the older version is 419817b1. The host withheld under 0.5%. Every audit passed, and no payment was refused.

| Version | The chain's own slowest: before, syncing, switch, after | Slowest of all | µs a payment | The machine was busy |
|---|---|---|---|---|
| 419817b1 | 1.4, 24.5, **32.8**, 9.5 | 32.8 | 779 | 70% |
| bf8d91c6 | 0.9, 1.1, **1.4**, 1.1 | 3.4 | 462 | 45% |
| 419817b1 | 1.1, 7.8, **12.9**, 3.8 | 12.9 | 674 | 60% |
| bf8d91c6 | 0.8, 0.9, **1.7**, 1.1 | 2.9 | 462 | 45% |
| 419817b1 | 1.3, 7.3, **17.7**, 10.7 | 17.7 | 737 | 64% |
| bf8d91c6 | 0.8, **1.5**, 1.3, 1.2 | 2.9 | 456 | 45% |

That is 1.26 times the plain load's CPU, where 1.25 was needed, though the two are of different commits and machines.
The slowest of all is a transfer on a linked, stock chain. The new lab asks less of those chains than the old, which is no gain of the nodes'.

Where bf8d91c6's payments waited, in ms, in its three runs. The least that a typical one could take is 200, and [the slowest 270](where-the-time-goes.md#beside-the-limit).

| Stage | Typical | The slowest 1% | The slowest |
|---|---|---|---|
| In the wallet | 2 / 2 / 2 | 2 / 2 / 2 | 1 / 2 / 4 |
| Wallet to node | 0 / 0 / 1 | 2 / 2 / 2 | **811 / 916** / 371 |
| Admission | 0 / 0 / 0 | 0 / 1 / 0 | 0 / 0 / 0 |
| Gossip | 47 / 50 / 48 | 62 / 60 / 61 | 0 / 0 / 67 |
| Wait for a proposal | **145 / 146 / 147** | **433 / 414 / 430** | 144 / 447 / **505** |
| Propagation | 76 / 76 / 77 | 83 / 93 / 91 | 138 / 63 / 87 |
| Prevote | 85 / 84 / 87 | 132 / 138 / 125 | 61 / 137 / 83 |
| Precommit | 58 / 58 / 58 | 64 / 70 / 66 | 121 / 51 / 58 |
| Execution, beyond the votes | 19 / 20 / 21 | 36 / 34 / 62 | 20 / 19 / 48 |
| Vouching | 6 / 7 / 7 | 62 / 68 / 53 | 3 / 1 / 117 |
| Answer | 72 / 72 / 72 | 96 / 87 / 110 | 66 / 68 / 132 |
| **All** | **511 / 515 / 520** | **975 / 968 / 1,004** | **1,366 / 1,704 / 1,470** |

In 419817b1 the slowest 1% spent 7.5 to 27 s in the wallet, on the way in and in admission. That is gone. The very slowest still spends most of a second reaching a node, which is [probably the lab's wallet](a-shorter-path.md) keeping to one that has left.

### The varied load, for 0.4.0

The same command ran three times at 2de99209, with no older version beside it. Every audit passed, and no packet was refunded. The machine was 41% busy.

| Steal; in the worst ten seconds | The chain's own slowest: before, syncing, switch, after | Slowest of all | µs a payment | Refused at first |
|---|---|---|---|---|
| 0.1%; 0.2% | 0.8, 0.8, **1.3**, 1.1 | 2.0 | 410 | 0 |
| 0.5%; 4.4% | 1.3, **5.5**, 1.9, 1.6 | 7.0 | 428 | 0 |
| 16%; 38% | 5.7, **8.7**, 4.4, 1.8 | 8.7 | 434 | 2,119 |

**The second run was slow on a quiet host.** Its slowest payment spent 4.3 of its 5.5 s in the wallet, while the joiners synced. Linked chains were slow then too, and the cores waited for the disk 2.9% of the time, against 1.0% in the first run.
That suggests a stall of the whole machine, and does not prove one.

## Two cores, and the standard node

These ran at the same time on separate cores, with 1cd40c69 as the new version. That has the pipeline and the first door, and few of the later changes to the store and the standard node.

The first is `bench-payments --accounts 200000 --gb 0.1 --seed 5 --cores 2 --batch 1 --others 0.03 --config consensus.timeout_commit=400ms --rate 1500 --peak 3000 --payments 210000`.
The second is `default-rate.toml` with `--set load.rate=2500`, on 16 cores.

| Version | Steal, CPU s | Two cores: slowest, s | µs | Refusals | Standard: slowest, s | µs | Refused | Audit |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 5 | 11.2 | 471 | 1,082 | 40.3 | 940 | 59,972 | Failed: 2,392 packets were refunded |
| 1cd40c69 | 6 | **0.60** | 281 | 0 | 9.3 | 775 | 13,672 | Passed |
| 0.3.0 | 6 | 1.99 | 364 | 0 | 8.7 | 801 | 184 | Passed |
| 1cd40c69 | 0 | **0.44** | 288 | 0 | 3.8 | 666 | 1 | Passed |
| 0.3.0 | 39 | 1.22 | 347 | 0 | 4.0 | 768 | 0 | Passed |
| 1cd40c69 | 167 | **0.52** | 282 | 0 | 38.4 | 871 | 80,793 | Passed |

**Two cores meet the aim of 2 s. The standard node misses 3 s.** At 2,500 a second it is at the edge of its capacity with two cores busy, since the application's lock is the limit. A typical payment waited 775 ms for execution alone in its best run.
The 38 s was the first door starving busy accounts, which [has been changed](one-door.md).
One later run, of 59dbf220, met a host that withheld 36% of the CPU. The load was then far above the capacity: 279,716 of 373,989 payments were refused at first, **the slowest waited 167 s, and the audit failed.** That is [K5](bug-K5-few-cores.md). 507 failed in their blocks, for a cause that was not read.

## Overload

`overload.toml` at bf8d91c6, one run each, with no steal. Nodes have two cores. The handoff came during each overload, and no packet was refunded. No older version ran beside these.

| Node | Offered, times the capacity | Committed | Admitted: 99%, slowest, s | Refusal: 99%, slowest, s | Normal after, s | Most memory |
|---|---|---|---|---|---|---|
| Fast | 2.0 of 11,069 | **87%** | 5.1, 5.6 | 0.19, **0.33** | **1.1** | 4.9 GB |
| Fast | 3.4 of 9,972, where 10 was meant, so its audit failed | **88%** | 5.6, 6.3 | 2.0, 2.3 | **1.8** | 4.6 GB |
| Standard | 9.6 of 3,312 | 66% | 6.1, 6.3 | 2.5, 2.7 | **2.4** | 3.0 GB |
| Needed | | 85% | 5 | 1 | 10 | |

On the crowded host, at 27% steal, standard nodes of 59dbf220 at twice a capacity of 1,691 committed 86%. A refusal took 0.21 s at most, but what they admitted waited up to 14.7 s. Memory was level in the last third of each run, which is no soak.

## Overload, again: the admitted wait has doubled

`taskset -c CORES changeover rehearse lab/scenarios/overload.toml --replay never --set chain.node=NODE --set load.overload.times=N`, at b43c4f15.
A fast and a standard network ran side by side, on 16 cores each. Ten times ran only twice, for lack of time. No payment was lost.

| Node; times meant | Steal | Offered, times the capacity | Committed | Admitted: median, 99%, slowest, s | Refusal: 99%, slowest, s | Normal after, s | Most memory | Refunded | Audit |
|---|---|---|---|---|---|---|---|---|---|
| Fast; 2 | 0.2% | 1.3 of 7,473 | 89% | 5.2, 10.7, 11.3 | 0.24, 0.41 | 2.9 | 5.0 GB | 0 | Passed, but the handoff was not within the overload |
| | 0% | 1.3 of 10,388 | 89% | 4.6, 8.2, 9.1 | 0.20, 0.34 | 4.5 | 5.5 GB | 0 | Passed |
| | 1.8% | 1.2 of 8,033 | 89% | 5.0, 11.2, 12.1 | 0.21, 0.42 | 2.5 | 5.1 GB | 0 | Passed |
| Fast; 10 | 0.1% | 2.2 of 7,987 | 99% | 5.4, 8.3, 9.0 | 1.0, 1.2 | 3.6 | 5.1 GB | 0 | Passed |
| | 12% | 1.4 of 11,221 | 57% | 5.5, 16.4, 18.9 | 0.93, 1.2 | 11.4 | 5.1 GB | 0 | Failed: the wallets were late |
| Standard; 2 | 0.2% | 2.0 of 2,137 | 101% | 5.1, 10.3, 11.3 | 0.08, 0.22 | 4.1 | 3.6 GB | 0 | Passed |
| | 0% | 2.0 of 3,307 | 78% | 5.1, 9.6, 11.6 | 0.07, 0.15 | 2.6 | 3.6 GB | 0 | Passed |
| | 2.0% | 2.0 of 2,582 | 86% | 4.7, 7.5, 10.3 | 0.06, 0.14 | 2.7 | 3.6 GB | 0 | Passed |
| Standard; 10 | 0.2% | 9.9 of 2,367 | 85% | 6.0, 9.4, 9.7 | 2.6, 2.7 | 2.8 | 3.8 GB | **3** | **Failed 4.1: 60.1 s** |
| | 14% | 7.2 of 3,643 | 45% | 7.8, 21.3, 23.9 | 5.1, 5.5 | 11.7 | 3.9 GB | **12** | **Failed 4.1: 61.8 s** |

**No run meets the 5 s for what is admitted.** The measured capacity varied by half from run to run, so the shares are rough. The waits of 60 s are the first that the audit named, and were not traced.
The crowd could not send fast nodes what was meant. It has 60,000 wallets, and most of them were probably waiting for a block.

To tell the code from the shared machine, the older and the newer version then ran side by side, once, on fast nodes at twice the capacity, with no steal. Both audits passed. In neither did the handoff come within the overload.

| Version | Offered, times the capacity | Committed | Admitted: median, 99%, slowest, s | Refusal: slowest, s | Normal after, s |
|---|---|---|---|---|---|
| bf8d91c6 | 2.0 of 8,163 | 99% | 2.2, 4.3, **4.7** | 0.46 | 0.9 |
| 2de99209 | 1.5 of 8,285 | 104% | 4.0, 7.9, **8.6** | 0.25 | 2.9 |

**So it is the code.** The suspect, by reading and not by bisection, is b8b2926e. It lets the door's queue stretch to three times its target while blocks are slow, so that distant validators refuse nothing below their capacity.
dd7a8ef6 narrowed that for standard nodes alone. This was found too late to mend for 0.4.0.

## What stands in the way

- **CPU.** It is spread over many parts. The trees wait for memory in some thirty places, and each wallet's request costs its system calls.
- **The standard node's lock,** under which a payment is checked, checked again and executed. [Five designs](one-pipeline.md) are weighed, and none is built.
- **The admitted wait under overload.** The door holds its queue at 2 to 3.5 s, and in the smaller runs the handoff or a joiner then slowed the blocks under what it had let in.
- **Refusals at ten times the capacity** cost more than the payments, [by their roofline](one-door.md#the-roofline-of-a-refusal).
- **Linked chains' nodes** have one thread each in the lab, and are near its limit at the peaks.

The standard node's checks have since [become cheaper](checks-by-precedent.md), and [its overload](one-door.md#full-blocks-on-a-standard-node) was run again.

## The soak

`soak.toml` ran once, for its hour, at 100 payments a second in place of 300, with all 15 processes on two cores. The nodes were 76aa2890's, with that day's first changes to the mempool. **It does not show that memory levels off.**

| The four nodes, least to most | At 19 minutes | 28 | 43 | 59 |
|---|---|---|---|---|
| Live heap, MB | 380 to 452 | 443 to 577 | 495 to 600 | 483 to 581 |
| Goroutines | 159 to 231 | 157 to 198 | 161 to 244 | 157 to 280 |

The live heap was level in the second half. What still grew on the two nodes that were compared was the store's cache and the sets of recent transactions, which hold up to 300,000 each and had only just filled.
But resident memory rose in steps, from 0.7 to 1.1 GB in the first five minutes to 1.3 to 2.2 in the last, with a peak of 2.4. A busy node lets its garbage grow to twice its live heap and 256 MB more, which would explain 2 GB.
The steps came about when other work took its cores, and it had a backlog to clear. That is a guess from their times. Run it on cores of its own, at its full rate.

Its audit failed: one payment waited 60.3 s, in a minute in which the machine's load average was over 500. The worst ten seconds had 89% steal. No payment was lost, and no packet refunded.
