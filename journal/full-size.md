# Larkspur at full size

[`larkspur.toml`](../lab/scenarios/larkspur.toml), unchanged, ran once, at a75ed47, and passed. **It had 664 machines, not 1,000.** All of its 2,076 processes
were there: 80 + 180 validators with 30 GB each, 180 hub nodes, 40 chains of 12, 60 relayers and 1,000 watchers.
The reports are [larkspur.json](../lab/bench/scale/reports/larkspur.json) and [larkspur.html](../lab/bench/scale/reports/larkspur.html); machines are renamed in the first.

| | Wanted | Measured |
|---|---|---|
| Outcome | Switched, with a clean audit | So it was: 40 of 40 links and every watcher following, no packet pending |
| Payments | 1,500 a second, none refused or lost | 591,510 offered and saved. 231 were sent again, since a gateway had no live node as old ones left. |
| Two-thirds of the new power ready | 10 min | 128 s |
| All of it | 15 min | 227 s |
| The old set's share of the bytes | A tenth | 1.4% |
| **The slowest payment across the switch** | 15 s | **3.02 s**, against 2.55 before the plan |
| The last link with a relayer awake carries a packet | 15 s after L+1 | 1.48 s |

The slowest payment of the whole run was not at the switch. It waited 5.27 s, when a fifth of the old power left during the sync.
The 22 validators killed at L−1 were back at the tip within 45 s of their restart. One validator's fetch showed 0% again two minutes in, and we did not find out why.

**6,045 of 35,324 packets were refunded, and 8 ordered channels closed.** Four links' only relayers slept for about seven minutes, as the scenario asks, and packets live for two to ten.
Check 3.8 found none refunded that had a working relayer. The audit does not replay 30 GB on stock IAVL, so check 1.9 had less to go on here than in small runs.

## The machines

| How many | Cores | Memory | Ran |
|---|---|---|---|
| 264 | 4 | 16 GB | One node of the chain each, on 260 of them |
| 399 | 1 | 4 GB | The hub, linked chains, relayers, watchers and clients, several to a machine |
| 1 | 8 | 32 GB | Some services, the record and the audit |

They were virtual, at one site, and 1 to 2 ms apart. Their processors differ by up to two times, and their traffic passes through tunnels that use their cores.

| Measured from outside the machines, over half a minute | CPU, median | CPU, busiest | Memory, median | Memory, fullest |
|---|---|---|---|---|
| While the new set was about half way through its fetch | 32% | 96% | 37% | 100% |
| Two minutes after the switch | 31% | 77% | 43% | 101% |

Those are shares of each machine's own size, over all 664, and memory includes the page cache and the host's overhead. From inside, the median validator took 1.21 cores, and
the largest 5.78 GB of memory and 17.3 GB of disk. After the load had ended, 50 of the departed old validators' machines also ran [the random seeds](random-seeds.md).

| Stage | Ended at |
|---|---|
| Generating the state on 80 machines | 2:32 |
| Opening 41 connections and their channels | 2:49 |
| Launching the consumer; load begins | 3:01 |
| The plan's approval | 4:03 |
| L+1 | 6:35 |
| The load | 9:35 |
| The late relayers' backlog of 10,852 transfers | 11:39 |
| The couriers' ten-minute fault, and then the drain | 14:39 |

## Why not 1,000 machines

We had 1,000 core-hours for an attempt, and machines are paid for while they start. They came up at one every two to four seconds, so we started the small ones first and the large ones last.
Starting 664 took 31 minutes and 412 core-hours, as much as the run. By our estimate the other 336 would have brought it to about 1,150. They would have had one core each, and only spread out the
processes of the 399. So what is unmeasured is the rehearsal's own exchange among 1,000 machines, and linked chains with one node to a machine.

## Every attempt

| Scenario | Commit | Machines | Result |
|---|---|---|---|
| A tenth | eff005a | 32 | [Failed 3.8](scale.md#the-target-at-a-tenth-of-its-size): the late relayer was too slow |
| A tenth | c148730 | 59 | [Failed the check of pruning](scale.md#the-second-attempt): a restarted node never caught up |
| A tenth | c4d2c05 | 100 | The machines could not be had, and nothing ran |
| A tenth | 2316ff0 | 59, the chain's nodes on 3 cores | [Passed](../lab/bench/scale/reports/larkspur-tenth-third.json): all ready in 221 s, 3.56 s across the switch, 6.1% uploaded by the old set. Set-up took 3:12. |
| The whole | a75ed47 | 664 | Passed |

**Wrong guesses.** We expected 180 nodes to be slower to fetch than 18. Their quorum was ready sooner, 128 s against 214, though with a fourth core. Probably that is because ten times as many old validators
seed the swarm. We also feared that [receipts from a third of the power](a-third-holds-it.md) would be dear among 260 nodes. Validators took 1.21 cores, and 1.22 in the run at that size before.
