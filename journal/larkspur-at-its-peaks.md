# Larkspur at its peaks

## The questions

One machine holds 260 validators only with almost no load and no state, and no joiner with 30 GB beside a whole network. It cannot answer these.

1. **Is [the collapse on two cores](at-full-size-again.md#two-cores) mended?** That is `small-machines.toml`, on 16 machines. It also tries `late` machines on a real network, on which the second question's budget depends. A second run has the varied load.
2. **Does `larkspur-peak.toml` hold its 10 s** when each of 260 validators has two cores and 30 GB, 100 ms from the others, and a tenth of the new power dies at the switch?

## Why not 1,000 machines

We had 434 core-hours left. Machines are paid for while they start, and adding one to a running network costs four core-minutes.

| Core-hours, estimated | 1,000 machines: 1,274 cores | 290 machines: 760 cores |
|---|---|---|
| The first machine and the old validators' 80, while they start and generate the state: 14 minutes | 39 | 39 |
| Adding the others | 61 | 14 |
| Their start, at a minute for each 100, and two minutes for the programs | 221 | 50 |
| The run, if the sync takes six minutes: 19 minutes | 403 | 241 |
| **All** | **724** | **344** |

So 1,000 do not fit. The 290 have all 2,073 processes, and every validator has its own two cores. The 738 machines of one core would only have spread out the hub, the linked chains and the clients, which here share 30 machines of eight.

The run took 311 core-hours, and the two small ones 18 and 27. The 209 late machines came up in three minutes, and the programs reached them in another minute and a half.

All machines were virtual, at one site, with 4 GB of memory a core and BBR. The lab's proxies added the delays, on the validators' own cores. Each run had fresh machines, whose processors differ by up to two times, so **no two runs are a controlled comparison.** Each is named by its report in [`lab/bench/scale/reports`](../lab/bench/scale/reports).

The large run went ahead although the small one had missed its 10 s, since the collapse was mended and what remained was the cost of a payment.

## Larkspur, on 290 machines

This is `larkspur-peak`: the scenario unchanged, once, at 65a0482e with the audit's mend below. **It passed its audit. Its slowest payment waited 34.5 s, and 10 is needed.**

| | Needed | Measured |
|---|---|---|
| The slowest payment: before the plan, syncing, across the switch, after it | 10 s | 18.7, 16.8, **34.5**, 27.7 s |
| Payments | None refused or lost | All 1,313,251 were committed. **7,391 were refused at first.** |
| Links | All following | 40 of 40. Each carried a packet within 5.7 s of L+1, and all 1,000 watchers followed. |
| Packets | None refunded | All 71,592 were received. Couriers rescued 33,081. The last such run refunded 18,820, with no rescue. |
| Two-thirds of the new power has its state | 300 s | **382 s** until it was ready |
| The slowest while syncing, against before | 1.5 times | 0.9 times, but only because the first peak was so bad |
| The sample of the state (1.12) | Holds | It held. |

The median machine lost 4% of its CPU to its host. The worst lost 17%, and 56% in its worst ten seconds. The wallets' own work added at most 0.19 s to a wait.

### Beside the limit

| | Took | The limit | How that was counted |
|---|---|---|---|
| From the plan to L+1 | 435 s | About **140 s** | A joiner's 17 GB at [15 core-seconds each](serving-and-joining-at-scale.md) on two cores, and ten seconds for a heartbeat and the gate |
| A typical payment | 4.2 s | **0.2 s** | Four delays of 50 ms |
| A validator's CPU for a payment | 516 µs | **65 µs** | [The signature and the tree's hashes](cost-of-a-payment.md) |

### Phases

Seconds from the plan's approval, for 180 joiners. The old validators uploaded 2.3% of the bytes.

| | Half | 90% | The last | Why it was last |
|---|---|---|---|---|
| They had the state | 317 | 339 | 544 | A fault: new31 fetched at two-thirds of the others' speed, and was then among those killed |
| They were ready | 327 | 366 | 664 | The same |
| They had voted | 433 | 482 | 715 | A slower machine: new129's host withheld the most of all. It fell 53 blocks behind, and caught up by state sync. |

### Payments

In ms.

| Stage | Typical | Typical, across the switch | The slowest 1% |
|---|---|---|---|
| In the wallet, waiting for a connection or an earlier payment | 72 | 875 | **16,743** |
| Wallet to node, with attempts that were refused | 23 | 71 | 1,902 |
| Admission | 52 | 282 | 349 |
| Gossip | 682 | 1,579 | 1,097 |
| Wait for a proposal | 932 | 1,541 | 1,485 |
| Propagation | 596 | 834 | 633 |
| Prevote and precommit | 595 | 687 | 670 |
| Execution, beyond the votes | 359 | 517 | 270 |
| Vouching | 510 | 895 | 760 |
| Answer | 351 | 416 | 319 |
| **All** | **4,172** | **7,716** | **24,229** |

### What the machines were doing

Shares of a node's time, in percent.

| | Computing | In the kernel | Wanting a core | On disk | Waiting for peers, clients or timers |
|---|---|---|---|---|---|
| A joiner, until it was ready | 34 | 18 | 43 | 0 | 5 |
| A validator | 27 | 5 | **49** | 0 | 19 |

### Why the last were last

**Two cores do not carry the peak.** At 516 µs, 3,000 payments a second take 1.55 cores. The largest validator's node got 1.2, since the kernel, the tunnel and the proxies take the rest. That is enough for about 2,300 a second, so each peak leaves a backlog.
The machines of the largest validators, which every quorum needs and which have the most peers, were about 90% busy throughout. Under load a fifth to a quarter of the blocks took a second round, where 3% did with no load. We did not trace those. They may be [proposers that were passed over as behind](a-proposer-that-is-behind.md).
The worst minute had two peaks, and a tenth of the power dead or catching up. Blocks took 1.8 s by the median after the switch, and 5.7 at worst.

The profile is flat. These are shares of the largest new validator's CPU, over 140 s after the switch.

| Checking peers' transactions | Of that, signatures | Executing | The collector | Changing the trees | Peers' connections | Consensus |
|---|---|---|---|---|---|---|
| 23% | 11% | 12% | 12% | 6% | 11% | 3% |

So the size of the set is not the cost. A payment costs the same here as among eight validators.

**A queue in the wallets then makes the tail longer.** Code 0 now means committed, so a payment holds a connection until its block, and the lab's wallets open only so many to one node. After the switch they entered through just 13 of the 180 nodes, and we do not know why so few.
The busiest account, with an eighth of the load, had up to 4,095 requests under way. Its slowest payment was first sent after 30 s, and answered 4 s later.

| Waits on the chain that changes hands, s | Median | 99% | Slowest |
|---|---|---|---|
| From when a payment was due, which is the figure | 4.2 | 17.7 | 34.5 |
| The same, for accounts that sent fewer than ten | 4.1 | 14.8 | 24.2 |
| From when it was first sent | 3.8 | 9.9 | 27.1 |

That queue is no excuse. A real exchange has the same limit, and a chain that is short of CPU must queue its payments somewhere. Even from the first send, the 10 s is missed.

**What would meet it.** By the arithmetic above, a third core does, or a payment of about 350 µs on these machines. Neither was run. The largest single saving left is for a validator to stop checking transactions that it will not propose: it would then check each once, in the block.
That changes what gossip can be trusted to carry, and was too large a change for the day of a release.

## Two cores, on few machines

These are `small-machines.toml`. Its largest validator has a third of the power and all the relayers, so every block waits for that one machine.

| Report | Commit | Load | Steal: median; worst machine | Slowest: before, syncing, switch, after | The chain's own, after | Refused | Two-thirds ready | Audit |
|---|---|---|---|---|---|---|---|---|
| None | aed9ad65 | Plain | | 10.7, 32, and then **174** | 174 | 8,150 | About 540 s | Not made |
| `small-machines-3` | ffbd5588 | Plain | 2%; 10% | 10.2, **40.9**, 39.7, 22.7 | 4.5 | 2,783 | 422 s | Failed 3.8 |
| `small-machines-varied`, with a third large machine | 65a0482e | Varied | 7%; 28% | 12.9, **627**, 373, 293 | 293 | 33,199 | 413 s | Failed 3.2, 3.8 and 4.1 to 4.3, and its wallets were late |

**With the plain load, the collapse after the switch is gone,** as [the store's mend](old-versions-by-tree.md) predicted. The new set made three blocks a second, and its own slowest payment waited 4.5 s. The 10 s is still missed.

In `small-machines-3` the largest old validator had the slowest of the six machines, which took almost twice as long as the fastest to generate the state. Once a fifth of the power had left, the chain committed about 1,850 a second of the 1,950 offered, and the 40.9 s is that backlog.
The waits after the switch, and the failed check, were on a linked chain. Its one stock node shared the first machine, which was over 90% busy, and made 5 blocks in 45 s. So 879 packets were refunded, and an ordered channel closed.

**With a varied load, two cores do not carry even the average.** A payment cost 671 µs, and the chain committed 1,450 to 1,840 a second of the 1,950 offered. So the backlog grew for as long as the load lasted, and **the promise of 60 s was broken** for 661,000 payments.
The chain still changed hands, and every check of finality and of light clients held. No payment was lost, but 2,748 failed in their block. We take those for transfers whose timeout had passed while they waited, and did not check. 1,204 packets were refunded.
The largest old validator spent 17% of its CPU in the collector, 15% on peers' transactions, 11% on the RPC, 10% executing and 9% on checkpoints. This is [K5](bug-K5-few-cores.md), on fast nodes.

## The audit's ten minutes

We had guessed that the sample's books added up an account's postings again for each proof. Reading the code seemed to refute that, since the last survey asks for each key once. A profile showed that the guess was right: the spot checks ask about the busiest account all through the run.
With running sums, the audit of Larkspur's 2.2 GB took 79 s. That of `small-machines-3`, with as many payments, had taken over four minutes.

## Ten times the size

Ten times the validators would not be limited by the swarm, whose 180 joiners were as quick as 8. It would be limited by votes, which grow with the square of the set, and by hops: gossip already takes 0.7 s here. [Ten times the load or the state](at-full-size-again.md#the-cost-and-ten-times-the-size) is as before.
