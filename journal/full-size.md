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
| A tenth, with all 40 links and rescue | 2591db3 | 91, the chain's nodes on 2 cores | [Fell behind before the plan](#two-cores-are-too-few), and we stopped it |

**Wrong guesses.** We expected 180 nodes to be slower to fetch than 18. Their quorum was ready sooner, 128 s against 214, though with a fourth core. Probably that is because ten times as many old validators
seed the swarm. We also feared that [receipts from a third of the power](a-third-holds-it.md) would be dear among 260 nodes. Validators took 1.21 cores, and 1.22 in the run at that size before.

## Two cores are too few

The machines for a second full-size run cost less with smaller nodes, and payments had become cheaper to execute since the first. So we tried [a tenth with all the links](../lab/bench/scale/larkspur-tenth-all-links.toml)
on nodes of 2 cores and 8 GB. **It failed.** Offered 1,500 payments a second, the eight old validators committed about 750 from the start. After two minutes a payment had waited 83 s and 370 had been refused, and we stopped it. It cost 31 core-hours.

Measured from outside, five or more of those machines were at 97 to 100% of their CPU, and the fullest at 95 to 100% of their memory. From inside, the one that we looked at spent 28% of its time in the kernel and lost 11% to its host.
In profiles of all eight, the RPC took 30%, checking peers' transactions 13%, executing blocks 9% and saving checkpoints 7%. Nothing stood out.

**The run cannot tell two causes apart.** It had fewer cores than any before, and also eight validators answering all 60 relayers and four couriers, where the full size has 80. Changing both at once was our mistake.
It therefore does not show that 3 cores still do, and it checked nothing of [the couriers' mend](couriers-with-forty-links.md). One machine of one core, with a courier and a hub node, was at 90 to 97% throughout: a courier with 40 links wants a core to itself.

Two cores would also have saved less than we had thought. Generating 30 GB took 7:10 on the slowest of them, against 2:32 on four, and every other machine is paid for meanwhile.

| For 1,000 machines, of which 739 have one core | Cores | Starting | Sending the programs, and the run | Core-hours |
|---|---|---|---|---|
| The chain's nodes on 3 cores | 1,527 | 530 | 460 | About 990 |
| On 4 | 1,787 | 560 | 510 | About 1,070 |

These are estimates, with no room for a mistake. They take the 2.5 s for each machine that these 91 needed to start, the small ones first in four batches and the large in two, and 17 or 18 minutes afterwards.

At a smaller scale, [30 validators handed over to 70](../lab/bench/scale/many-voters.toml) on one machine at 93ef9cc, with Larkspur's kills and departures, 2 s blocks and 20 payments a second. It passed, and the slowest payment waited 3.2 s.
That is the most validators that the present consensus relay and signed roll call have had.

![The report of the run at a75ed47, in which 80 validators hand over to 180](full-size.png)
