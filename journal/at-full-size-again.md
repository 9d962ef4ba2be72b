# The target at full size, after the pipeline and the door

## The questions

One machine holds eight validators with 2 GB of state, or 260 with almost no load. It cannot answer these.

1. **Where does the time go at full size?** That is `consortium.toml`: 20 validators hand over to 24, each on 8 cores with 30 GB of state and 20 million accounts. They need 730 GB of disk, and about 130 cores at a peak. With the load and the linked chains, that is 49 machines. No run of this size has had the tracer.
2. **Are 2 cores enough now?** `small-machines.toml` with a varied load needs 14 machines of 2 cores and two larger ones, for their disks.
3. **Does the slowest wait stay under 5 s three times running?** That is the first question's machines again.
4. **What does TCP cost when the network itself adds the delays,** with packets of 1,500 bytes, and loses one in a thousand? The lab's proxies hide that. It depends on the load and the round trip, and little on the state or the set. So it gets `consortium.toml` at 6 + 8 with 2 GB, on 16 machines, once with BBR and once with CUBIC.

## The machines

They were virtual, at one site, with 4 GB of memory a core, 24 GB of free disk and BBR as TCP's default. Traffic passed through tunnels that use the machines' own cores. Each run had fresh machines, so **two runs are no controlled comparison**: how much CPU the hosts withhold (steal) differs, and decides much.
Each run is named by its report in [`lab/bench/scale/reports`](../lab/bench/scale/reports).

## Where the time goes at full size

This is `consortium-3`: `consortium.toml`, unchanged, at 76aa2890, on 49 machines of 8 cores. **It collapsed, and failed its audit.** All 2,459,866 payments were committed in the end, and no packet was refunded, but 443,184 were refused at first and 38,751 waited over 60 s.
The median machine lost 5% of its CPU to its host. Eleven lost over 10% of the whole run, and about a quarter lost 25 to 55% for a minute or more. It cost 141 core-hours.

### Beside the limit

| | Took | The limit | How that was counted |
|---|---|---|---|
| From the plan to L | 252 s | About **50 s** | One copy of the 17 GB that is stored must leave 20 validators that upload 20 MB/s each: 43 s. A joiner's 210 core-seconds take 26 s on 8 cores, beside that. The blocks of that time, a heartbeat and the gate add 7. |
| A typical payment, before the plan | 1.02 s | **0.20 s** | Four delays of 50 ms: the proposal, two votes and the answer |
| The slowest: before, syncing, switch, after | 2.4, 16.3, **83.3**, 79.3 s | **0.5 s** | The same four, at the 120 ms of the distant validators, whom the quorum needs once a quarter is cut off |
| A validator's CPU for a payment | 603 µs | **65 µs** | [The signature and the tree's hashes](cost-of-a-payment.md) |

### Phases

Seconds from the plan's approval, for 24 joiners. The old validators' generating of the state, before the load, took 2:50 to 3:45.

| | Half | 90% | The last | Why it was last |
|---|---|---|---|---|
| They had the state, and were at the tip | 219 | 247 | 291 | A slower machine: new12's host withheld 26% of the run, the most of all |
| They were ready | 222 | 265 | 299 | The same |
| They had voted | 257 | 333 | 339 | A fault: new23 was cut off for 60 s |

### Payments

In ms. The typical payment is given for three stages of the run, and the slowest 1% of the whole.

| Stage | Typical: before | Syncing | Across the switch | The slowest 1% |
|---|---|---|---|---|
| In the wallet, behind its own earlier payments | 2 | 3 | 883 | **68,379** |
| Wallet to node, with attempts that were refused | 5 | 4 | 1,067 | 4,849 |
| Admission | 1 | 1 | 59 | 563 |
| Gossip | 186 | 211 | 409 | 360 |
| Wait for a proposal | 235 | 404 | 996 | 576 |
| Propagation | 136 | 185 | 712 | 334 |
| Prevote | 126 | 144 | 277 | 176 |
| Precommit | 112 | 118 | 152 | 120 |
| Execution, beyond the votes | 34 | 41 | 428 | 150 |
| Vouching | 3 | 39 | 561 | 90 |
| Answer | 180 | 164 | 706 | 313 |
| **All** | **1,021** | **1,314** | **6,251** | **75,910** |

### What the machines were doing

Shares of a node's time, in percent, from the kernel's counters and from looking at its threads. The kernel's share is an upper bound on sending.

| | Computing | In the kernel | Wanting a core | On disk | Waiting for peers, clients or timers | Cores kept busy, of 8 |
|---|---|---|---|---|---|---|
| A joiner, until it was ready | 48 | 34 | 10 | 1 | 7 | 2.5 |
| A validator | 60 | 10 | 15 | 0 | 14 | 3.3 |

### Why the last were last

**The chain ran at the pace of its slowest machines.** With six of 24 validators cut off, the quorum is 17 of the other 18. Five of those 18 were losing 30 to 55% of their CPU, and used all that they were left. The others were 25 to 50% busy, and waited for them.
So for that minute the chain committed about 4,100 payments a second, under a load that averages 5,200. Four things made a shortage of a fifth into waits of 83 s.

| Cause | How we knew |
|---|---|
| **The collector took 30% of the CPU,** and allocation, sweeping and barriers 14% more. The heap sat at its limit of 5 GB, on machines of 32. | Profiles of three new validators across the switch. With 2 GB of state the collector takes 5%, so no run on one machine had shown it. |
| **The door refused while blocks had room,** and so kept them small. Each refusal holds up all of that account's later payments, and the busiest account sends a ninth of the load. | Blocks of 235, 316 and 787 payments went by while 30,000 to 110,000 were due. [Its two faults](one-door.md#slow-rounds-are-no-overload) show in its model. |
| **Proposers that were alive but late** cost the whole `timeout_propose`. | Seven blocks took 3.1 to 4.5 s. A silent proposer costs a few hundred ms. |
| **Blocks and payments went several hops,** through those slow machines, since each validator had about six peers. | Propagation took 136 ms before the plan, where one hop is 50, and 712 across the switch. |

The run before this one, [of 6fd644ef](the-harder-target.md#a-few-large-machines), had no door. It refused nothing, and its slowest payment took 8.1 s, on other machines. So the work on overload had made the main job worse at full size, and nothing smaller had shown that.

The audit also failed twice for other reasons.

- **No node was asked for the sample of the state** (1.12). Reading a record of 3 GB took a minute, in which it grew, so no node seemed to be at the tip at its end. The lab now reads it up to one moment.
- **The six validators that had been cut off had stopped pruning.** The old validators left during the partition, so to those six they were peers that had fallen silent, whose blocks are held for an hour. That would be about 9 GB here. A node that finds itself ten blocks behind now gives such peers only 15 s.

## Starting the old validators' machines first

Generating 30 GB takes the old validators 3 to 9 minutes, in which every other machine is paid for. Its profile is flat, at 17 core-seconds a GB or more, so three minutes on two cores cannot be had.
Instead a machine can be listed as `late`. The others then found the chains without it, and it joins in at the first stage. Its share cannot go to a spare, since the running nodes already have their peers' addresses.
