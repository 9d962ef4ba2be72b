# Two cores, again

## The questions

One machine cannot hold fourteen copies of 30 GB, and its kernel can lose no packets on purpose. So these go to 17 machines: one of two cores and 8 GB for each validator, and three of eight cores for the wallets, the hub and the linked chains.

1. Where does the time go on `small-machines.toml` with a varied load, before this round's changes to speed?
2. Does that scenario hold 10 s after them, behind either gateway?
3. Does the chain carry that load on CUBIC, with round trips of 100 ms and one packet in a thousand lost?

The machines were virtual, and their traffic went through tunnels on their own cores. The tunnel, the host's agent and the lab took about 0.3 of a validator's two. Hosts differ in speed by up to a half, and steal does not show that. So **only runs on the same machines compare,** and only roughly. The reports are in [`lab/bench/scale/reports`](../lab/bench/scale/reports).

## Two cores

This is `changeover rehearse small-machines.toml --set load.varied=true`, with `--set gateway.eject=drain` where it says so. It offers 1,950 payments a second on average. Every run is listed, and none lost a payment.

| Report | Code | Machines | Gateway | Steal: median, worst | Slowest, s: before, syncing, switch, after | Refused at first | µs a payment | Second rounds | Audit |
|---|---|---|---|---|---|---|---|---|---|
| `two-cores-before` | f34227ae | A | close | 5%, 12% | 8.3, **307**, 300, 241 | 1.0% | 752 | 15% | Failed |
| `two-cores-halfway` | The budget, the door, short ids, rarer checkpoints | B | close | 3%, 30% | 15.5, **159**, 124, 60 | 13% | 544 | 7% | Failed |
| `two-cores-close-1` | 93b7f009 | B | close | 3%, 6% | 16.6, **29.1**, 17.6, 14.3 | 1.7% | 565 | 11% | Passed |
| `two-cores-drain-1` | 93b7f009 | C | drain | 4%, 14% | 2.7, 13.8, 34.8, **42.3** | 1.3% | 566 | 4% | Passed |
| `two-cores-close-2` | 32cf8310 | C | close | 5%, 22% | 3.5, 16.0, **25.5**, 19.0 | 0.9% | 578 | 9% | Passed |
| `two-cores-drain-2` | 32cf8310 | B | drain | 3%, 16% | 6.5, **162**, 91, 25 | 6.3% | 512 | 10% | **Failed** 4.1 and 4.2 |

**The 60 s held in three of the last four runs, and the 10 s in none.** Second rounds include those of the validators that were killed.

On machines B the two largest old validators were slow: they took over eight minutes to generate the state, where the others took under six. Once two others had left, that old set was at the edge of the average load. While the joiners synced it committed 1,914 a second in one run, and 1,693 in the other, whose backlog so grew until the new set took over. We do not know whether the gateway, the later code or the hosts made that difference. On machines C, `drain` was the worse too, so **nothing shows that the gentler gateway helps.**

The second and third runs had the same machines. Between them came [folded chunks](store-room-to-collect.md), [a door that counts no reminder twice](bug-B196-reminders-doubled-the-queue.md), and mends of [short ids](compact-blocks.md). Which of those gave how much is not known, and the last run shows that chance may be much of it. Each change's own entry has what it gained on one machine: [rounds](why-rounds-end.md), [the budget](one-budget.md), [the door](the-queue-in-blocks.md), [the store](store-rarer-checkpoints.md) and [the rest of a payment](around-the-store.md).

### Where the time goes

These are of `two-cores-close-1`, beside `two-cores-before`.

| | Before | Now | The limit | How that was counted |
|---|---|---|---|---|
| From the plan to L+1 | 684 s | 401 s | About 140 s | A joiner's 18 GB at [15 core-seconds each](serving-and-joining-at-scale.md), on two cores |
| A typical payment | 14.2 s | 4.4 s | 0.2 s | Four delays of 50 ms |
| The slowest 1% | 293 s | 19.5 s | 0.2 s | The same, if two cores carried a peak |
| A validator's CPU for a payment | 752 µs | 565 µs | About 100 µs | The signature, which takes 70 to 78 µs on these machines, and the tree's hashes |

| Seconds from the plan, for eight joiners | Half | 90%, which is the last | Why it was last |
|---|---|---|---|
| They had the state | 336 | 362 | A slower machine: new3's host withheld the most. |
| They were ready | 345 | 381 | The same |
| They had voted | 402 | 459 | A fault: new4 was killed at the handoff. |

| ms | Typical | The slowest 1% |
|---|---|---|
| In the wallet | 225 | **9,816** |
| Wallet to node, with attempts that were refused | 85 | 2,193 |
| Admission | 120 | 455 |
| Gossip | 196 | 261 |
| Wait for a proposal | **1,383** | 3,640 |
| Propagation | 614 | 1,028 |
| Prevote and precommit | 245 | 220 |
| Execution, beyond the votes | 878 | 1,266 |
| Vouching | 240 | 66 |
| Answer | 376 | 573 |
| **All** | **4,363** | **19,518** |

| Percent of a node's time | Computing | In the kernel | Wanting a core | On disk | Waiting for peers, clients or timers |
|---|---|---|---|---|---|
| A joiner, until it was ready | 36 | 14 | 38 | 1 | 12 |
| A validator | 24 | 5 | **59** | 0 | 12 |

The slowest payments came in the peaks during which the old validators were serving joiners, and two of the six had left. They waited in their wallets, behind the same account's earlier payments.

### What the collapse was

The first run began well, and got worse with each peak. The collector took 5% of the largest validator in the first minutes, and 20% later, with 8% more in assists. A backlog meant larger blocks and more live nodes of the tree, so the collector ran more often, and the backlog grew. Once the load had ended, blocks of 8,000 still took 5 s. Now the collector takes 9 to 11%, and 1 to 2% in assists.

**A wrong guess.** The review expected a quarter of the CPU from five changes. Built or measured, they came to a few percent each or less. What has changed is that a backlog no longer makes each payment much dearer, so a chain comes back once the load allows. It cannot carry more than before by much.

### What stands in the way

- **A backlog falls on the busiest accounts.** In the second run it came to about 85,000 payments, or 45 s in the order of arrival, and the slowest waited 159 s. Half of a full block goes to the accounts with the fewest waiting, and a refused wallet starts again. To serve the oldest first might keep the 60 s there, at the cost of all others' waits. It was not tried.
- **A peak is over the capacity.** The slower old sets committed 1,800 to 2,000 a second. A peak of 15 s at 3,000 then leaves over 7 s of queue, on top of the 4 s that a payment takes on such a node.
- **The profile is flat.** The largest parts are the RPC and joiners (8 to 22%), peers' payments (14 to 17%), signatures wherever they are checked (9 to 11%), the collector, execution (9%), checkpoints (7%) and the trees (6%).
- **Validators wait for each other.** In the second run, with 50,000 payments waiting, each of the four old machines was idle for 16 to 35% of the time. A block needs the largest validator and nearly all the others, and a different one is slow each time. In the third run, from having a block to committing it took those two 190 µs a payment at the tenth percentile, 330 at the median and 720 at the ninetieth. No block can be proposed until the last is executed, so nothing evens that out.
- **Go has no priorities.** A block's goroutines queue with all others. A quarter of 122 samples of one validator's stacks had its execution or its consensus in a system call, while the machine waited for its disk 1% of the time. We guess that they were waiting to get a core back. Such samples favour system calls, so this needs a trace.

Left to try: keeping other work off the cores while a block executes; a node of their own for relayers, who cost the largest validator about 8%; and the 13 µs of fsyncs and LevelDB. With four cores the same load [waited 2 s](#cubic).

## `surge.toml`, in turn with 0.4.0

This is with a varied load and `--replay never`, on 32 cores that ran nothing else, each version under its own lab. Every audit passed, and nothing was refused. A quarter of the new power hangs, and second rounds include its turns.

| Code | Steal, CPU s | Slowest, s | The chain's own | µs a payment | Second rounds |
|---|---|---|---|---|---|
| cf1b4505 | 16 | 2.5 | 2.0 | 458 | 11% |
| 93b7f009 | 7 | **1.6** | 1.6 | 387 | 10% |
| cf1b4505 | 6 | 2.0 | 1.6 | 402 | 11% |
| 93b7f009 | 35 | **1.9** | 1.7 | 390 | 10% |
| cf1b4505 | 4 | 2.0 | 1.4 | 413 | 11% |
| 93b7f009 | 7 | **1.6** | 1.6 | 389 | 10% |

**A payment costs 0.94 of what it did, by the medians, and 0.7 was needed.** The chain's own slowest payment is unchanged.

## CUBIC

This is `lossy.toml`, with four cores a validator and 2 GB. The network added 100 ms between validators, and lost one packet in a thousand each way. Their route was locked to CUBIC and to segments of 1,448 bytes, so that no node could choose BBR. Windows were 32 to 59 segments. The wallets' links had no delay or loss.

| Code | Result |
|---|---|
| f34227ae | It collapsed at the first peak. We stopped it after four minutes of load, with 120,227 of 444,095 payments committed and a wait of 195 s. |
| [Blocks by short ids](compact-blocks.md) | No payment waited over 3.8 s in eight minutes. But [no joiner reached the tip](bug-B188-a-replay-that-never-ended.md), and we stopped it. |
| 9e1443f5, with changesets over several connections (`lossy`) | **It passed. The slowest of 658,243 payments waited 1.9 s,** and none was refused. Two-thirds were ready after 163 s. The median machine lost 1% of its CPU, and the worst 18%. |

In the last run 8% of blocks took a second round, with a tenth of the new power dead for 30 s. Most were put down to a silent proposer, which a lost pulse can look like. [B250](bug-B250-a-turn-too-short-for-slow-links.md) and [B255](bug-B255-slow-peers-in-the-majority.md) changed the replay after it.
