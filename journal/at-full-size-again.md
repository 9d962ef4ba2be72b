# The target at full size, after the pipeline and the door

## The questions

One machine holds eight validators with 2 GB of state, or 260 with almost no load. It cannot answer these.

1. **Where does the time go at full size?** That is `consortium.toml`: 20 validators hand over to 24, each on 8 cores with 30 GB of state and 20 million accounts. They need 730 GB of disk, and about 130 cores at a peak. With the load and the linked chains, that is 49 machines. No run of this size has had the tracer.
2. **Are 2 cores enough now?** `small-machines.toml` with a varied load needs 14 machines of 2 cores and two larger ones, for their disks.
3. **Does the slowest wait stay under 5 s three times running?** That is the first question's machines again.
4. **What does TCP cost when the network itself adds the delays,** with packets of 1,500 bytes, and loses one in a thousand? The lab's proxies hide that. It depends on the load and the round trip, and little on the state or the set. So it gets `consortium.toml` at 6 + 8 with 2 GB, on 18 machines, once with BBR and once with CUBIC.

## The machines

They were virtual, at one site, with 4 GB of memory a core, 24 GB of free disk and BBR as TCP's default. Traffic passed through tunnels that use the machines' own cores. Most runs had fresh machines, so **two runs are no controlled comparison**: how much CPU the hosts withhold (steal) differs, and decides much.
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

## After the mends

Each of the four causes got a change: [the collector](profiled-again.md), [the door](one-door.md#slow-rounds-are-no-overload), [late proposers](a-proposer-that-is-behind.md) and [the topology](the-square-of-the-set.md). They ran together, on quieter hosts than the first run's, so **what each gave at this size is not measured.**

| Report | Commit | Steal: median; worst machine | Slowest: before, syncing, switch, after | Refused | µs a payment | Two-thirds ready | Audit |
|---|---|---|---|---|---|---|---|
| `consortium-3` | 76aa2890 | 5%; 26% | 2.4, 16.3, **83.3**, 79.3 | 443,184 | 603 | 226 s | Failed |
| `consortium-4` | 6ed50409 | 1%; 13% | 4.2, **7.4**, 4.4, 4.3 | 4,994 | 589 | 274 s | Passed |
| `consortium-5`, on the same machines | aed9ad65 | 2%; 24% | 3.0, **9.9**, 4.7, 3.9 | 5,850 | 554 | 254 s | Passed |

**The 5 s is missed, and so is "nothing refused".** No payment was lost and no packet refunded. The sample of the state (1.12) held at 30 GB in both later runs. The collector fell from 30% to 10% in `consortium-4`'s profiles, and a validator's memory rose from 5.5 GB to 12 or 13.

**Neither later run had its partition at the switch.** The gate armed with 75 to 83% of the power ready, and then withdrew. The fault counts from the first L that is announced, so it struck then, and was over before the handoff, 100 to 115 s later. That is the gate doing its job, but their 4.4 and 4.7 s are of a switch with nobody cut off. Only `consortium-3`, and the smaller run below, had the scenario's worst case.

Both slowest payments came at a peak after a fifth of the old set had left. The quorum then needs nearly all the rest, and a dozen machines or more lost over 30% of their CPU at some time. In `consortium-5` blocks of 5,000 to 14,000 payments took 1 to 2 s, and the slowest payment spent 7.9 of its 9.9 s in its wallet, waiting to be sent.

**What stands in the way** is a payment's cost of 550 µs, on whichever machine the quorum needs and its host is starving. A peak of 8,000 a second then takes 4.4 cores, and such a machine has about 3.5. The profile is flat.

## Two cores

These are `small-machines.toml`, on 14 machines of 2 cores and 8 GB, and two of 8 cores. **The 10 s is missed by far.** We stopped the two with a varied load once they had fallen minutes behind, and gave up the third's machines before its audit had ended. So none has a report, and the figures are the wallets' own.

| Load | Commit | What happened | The largest validator's CPU |
|---|---|---|---|
| Varied | b57cc347 | 20.8 s before the plan. It then committed 1,200 to 1,700 a second, of 1,950 on average. The handoff came, and a payment had waited **547 s** when we stopped it. | Its host withheld 35 to 40% at first, and about 10% later. The collector took 5%, then 34% once the heap was full, and 46% after the switch. |
| Varied | aed9ad65 | 15.2 s before the plan, and **142 s** when we stopped it, during the sync. It was committing about 1,300 a second. | Under 10% was withheld. The collector took 16%, checkpoints 9%, signatures 7%, and nothing else more than 15%. |
| Plain | aed9ad65 | It kept up until the handoff: 10.7 s before the plan, and 32 s while syncing, which took about nine minutes. After the switch blocks took 3 to 11 s, and the slowest waited **174 s.** All 1,676,964 were committed, and 8,150 refused at first. | The largest joiner lost about 2% to its host. The collector took 24%, and changing the trees 23%, where an old validator had spent 6% on those. |

So the collector was one cause, and not the only one. With it mended, a varied payment still costs such a node about 1,000 µs, of which the signature is 70. The node gets 1.3 of the two cores, since the kernel, the tunnel and the lab's proxies take the rest. The larger heap also leaves 2 GB for the disk's cache, and the old validators read 20 to 95 MB/s while they served joiners.
We do not know whether the earlier checkpoints gain or lose there.

**The plain run is far worse than those of [6fd644ef](the-harder-target.md#small-machines), which took 18.6 and 29.1 s,** on other machines. So something since then may have made it worse, and `larkspur-peak.toml` has the same validators and load.
The lead is in the joiner. Its live heap was 3.9 GB, of which 1.7 GB had been allocated under the tree's `amendAt`, and it spent only 1% of its time on checkpoints. So its amendments seem to pile up unsaved, and each block pays for them. That was not traced at the time, and [the guess was probably wrong](old-versions-by-tree.md).

## TCP

The network delayed all that a validator sent by 50 ms, and lost one packet in a thousand. TCP's segments were limited to 1,460 bytes by the route, since the tunnels' own packets are far larger. The scenario's `slow` faults were left out, so no validator was further off. It had 6 + 8 validators, 2 GB of state and 2 million accounts.

| Congestion control | Commit | Result |
|---|---|---|
| BBR (`consortium-lossy-bbr`) | aed9ad65 | Passed. The slowest waited 3.4, **5.9**, 4.8 and 4.2 s, with a quarter cut off at the switch, and 2,024 were refused. A typical block took 229 ms to reach a quorum, and the wallet 710 to read it. |
| **CUBIC, which most Linux servers have** | aed9ad65 | **It committed about 500 payments a second, of 4,700.** We stopped it after 216 s, with 590,523 refused and a wait of 202 s. A connection's window was 50 to 180 segments. |
| CUBIC, but the nodes choose BBR for their peers | e117f25e | Blocks came every 0.3 to 0.7 s again. But the wallets saw only 2,650 a second committed, and we stopped it at a wait of 112 s. |

**Every earlier figure over long round trips was flattered,** by proxies that lose nothing and a kernel that has BBR. [Arithmetic](the-tail-of-a-surge.md) had predicted this.
Our nodes now ask for BBR on their peers' connections. That is not enough by itself. The lab's wallets read every block's results through the RPC, which still had CUBIC, and that is our guess for the third row. And most systems refuse BBR to a user other than root, in which case the node can only warn.
So operators must still [set it on the host](../deploy/README.md#turn-on-bbr). To need no setting, a node would have to spread a block over many connections, or leave TCP. Neither was tried.

## `surge.toml`, in turn with 0.3.0

`changeover rehearse lab/scenarios/surge.toml --replay never`, on 32 cores that ran nothing else, each version under its own lab. The newer lab's wallets leave a stopping node sooner and ask less of linked chains, which shortens its waits and is no gain of the nodes'. No payment was refused or lost.

| Version | Steal, CPU s | Slowest: before, syncing, switch, after | The same, of the chain's own | µs a payment | Two-thirds ready |
|---|---|---|---|---|---|
| 0.3.0 | 40 | 2.0, 2.3, **3.3**, 2.8 | | 518 | 51 s |
| aed9ad65 | 4 | 1.5, 1.2, 1.6, **1.9** | 0.7, 0.6, 1.2, **1.2** | 333 | 37 s |
| 0.3.0 | 7 | 2.2, 2.0, **2.7**, 2.4 | | 497 | 53 s |
| aed9ad65 | 4 | 1.5, 1.3, 1.6, **1.8** | 0.6, 0.7, **1.5**, 1.0 | 335 | 41 s |
| 0.3.0, which failed its audit | 1,803 | 3.6, **34.9**, 22.8, 2.3 | | 562 | 85 s |
| aed9ad65 | 8 | 1.5, 1.6, 2.1, **2.1** | 0.7, 1.1, **2.03**, 1.0 | 351 | 46 s |

The slowest of all meets the needed 3 s in every run. The chain's own misses 2 s once, by 0.03. **A payment costs 0.65 of 0.3.0's by the medians, and half was needed.**

## The standard node at 2,500 a second

`default-rate.toml --set load.rate=2500 --replay never` ran twice at d168adc7, on 16 cores at 1% steal, with no older version beside it. The slowest payment waited **3.07 and 2.06 s,** where 3 is needed. The first was in the load's first seconds, in which 616 were refused. A payment cost 616 and 630 µs. [Earlier runs](headroom.md) took 3.8 to 38 s, at 666 to 871 µs.

## The cost, and ten times the size

All these runs took 566 core-hours. A run of `consortium.toml` takes 140 to 175, of which a quarter is generating the state. Its audit needs only the first machine, and took 2.5 minutes in the first run and about 10 in the others. We suspect the sample's books, which add up an account's postings again for each proof.

For 1,000 machines, `larkspur-peak.toml` lays out on two of 8 cores, 260 of 2, and 738 of 1, which is 1,274 cores, or 21 core-hours a minute. List one large machine first and then the old validators' 80, and mark the rest as `late`. [The next run](larkspur-at-its-peaks.md) did so on 290.

At ten times the load, a validator would need 44 cores at a peak, and a block of half a second would be 13 MB. So the limits would be the one thread that executes a block, and then the network. At ten times the state, a joiner's 100 MB/s would take half an hour.

## Starting the old validators' machines first

Generating 30 GB takes the old validators 3 to 9 minutes, in which every other machine is paid for. Its profile is flat, at 17 core-seconds a GB or more, so three minutes on two cores cannot be had.
Instead a machine can be listed as `late`. The others then found the chains without it, and it joins in at the first stage. Its share cannot go to a spare, since the running nodes already have their peers' addresses.
