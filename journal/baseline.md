# The baseline: how much better than stock?

**Problem.** [The research](research-stock.md) timed the stock ICS changeover with another client, another relayer and an empty
state. Its 31 s could not be set beside any figure of ours.

## How to put stock through the same rehearsal

| Option | Why or why not |
|---|---|
| ICS's own example binaries | They lack records and interchain accounts, so the load would differ. The first cannot even create a client. |
| A conductor of its own, in `bench/` | A second copy of the run, which would drift from the first |
| **Larkspur without the module, and one interface in the rehearsal** | Chosen. `larkspur.Ordinary` is the first half of the wiring, and a `Rival` supplies the proposal and the nodes' commands. The audit is unchanged. |

The load's probes, the faults' triggers and sleeping relayers all ask the chain for our module's status. Rather than teach each
a second way, the stock application answers that query from `x/upgrade`'s state. No block depends on it.

## Results for 0.4.0

Three rounds of `lab/bench/baseline/compare.sh OUT 1` at a8137ad5, which is what `make baseline` runs, on 32 AMD EPYC cores with no other work.
A round has seven runs, four at a time. It took 6.8 minutes, and kept 22 cores busy on average. No run lost a payment, and none failed in its block.

| | Slowest payment, s | Before the plan, s | Usual block, s | Longest block, s | Refused | Ready, s | Cores a validator | Checks failed | Steal, % |
|---|---|---|---|---|---|---|---|---|---|
| Fast nodes | 1.0 / 1.1 / 1.3 | 1.0 | 0.5 | 1.0 / 1.0 / 0.9 | 0 | 5.0 / 5.0 / 6.5 | 0.22-0.23 | none | 0 / 3 / 8 |
| The chain's own `start` | 3.5 / 2.9 / 3.2 | 1.3 / 1.3 / 1.4 | 1.0 | 2.1 / 1.6 / 1.8 | 14 / 0 / 14 | not reported | 0.74-0.86 | none | 0 / 3 / 5 |
| First version | 5.8 / 4.0 / 7.2 | 1.8 / 1.9 / 2.2 | 1.0 | 2.8 / 1.8 / 2.3 | 0 | 52.8 / 52.5 / 60.8 | 0.87 | none | not reported |
| Expert, early | 3.9 / 4.8 / 3.5 | 1.5 / 1.4 / 1.3 | 1.0 | 2.1 | 1 / 5 / 2 | 15.8 / 18.8 / 16.8 | 0.68-0.78 | 1.7, 6.2 | 0 / 2 / 0 |
| Expert, late | 10.2 / 12.2 / 10.6 | 1.3 / 1.4 / 1.3 | 1.0 | 4.3 / 7.8 / 7.9 | 1 / 21 / 0 | 15.5 / 17.2 / 16.0 | 0.43-0.51 | 1.7, 4.5, 6.2 | 0 / 2 / 0 |
| By the book, early | 18.9 / 18.0 / 16.2 | 1.3 / 1.3 / 2.0 | 1.0 | 2.1 / 2.2 / 2.1 | 664 / 508 / 434 | 21.2 / 18.0 / 26.0 | 0.68-0.73 | 1.7, 6.2, and the link's | 0 / 4 / 4 |
| By the book, late | 21.5 / 21.6 / 21.7 | 1.3 / 1.5 / 1.4 | 1.0 | 4.2 / 6.8 / 7.2 | 737 / 667 / 702 | 15.2 / 16.0 / 15.0 | 0.46-0.53 | 1.7, 4.5, 6.2, and the link's | 0 / 3 / 0 |

- **On the same stock node, the module is hardly quicker than an expert who is early:** 2.9 to 3.5 s against 3.5 to 4.8. Its gain there is that nobody acts at the handoff, and that it cannot be late.
- **Fast nodes made a block every 0.46 s,** though the scenario aims at 1 s, so that row is not like for like. Its slowest payments were on linked chains. The chain's own waited 0.75 / 0.75 / 0.80 s.
- **The first version is the same code as in the table below, but its slowest payment took 5.8 s by the median, against 3.3.** So compare within a table. One likely reason is that its neighbours now include a second network that syncs and makes snapshots of IAVL at the same moment.
- **6.2** is a newer check: the set at L is no older than the plan's approval. ICS hands over to the set that the hub froze at the spawn time, and this hub churns.
- **1.7** is excused for a chain on its own `start`, and not for the ICS rows, though the nodes answer alike. It is no difference between them.
- The report counts a node as ready once it says so, and the lab does not hear that from a stock node.

### Is a stock node's handoff within one block?

The aim is that the slowest payment across the handoff waits at most one block longer than the slowest before it. **The rounds above miss it,** by 0.6 to 1.2 s.
So the same scenario ran with the machine to itself, at b43c4f15: `changeover rehearse lab/bench/baseline/scenario.toml --set chain.node=stock --replay never`. Every audit passed.

| Slowest before the plan, s | Across the handoff, s | Usual block, s | From L to L+1, s | Refused | The slowest payment's block; L | Steal |
|---|---|---|---|---|---|---|
| 1.25 | 2.07 | 1.02 | 1.03 | 0 | 58; 74 | 4.3% |
| 1.20 | 1.30 | 1.00 | 1.02 | 0 | 83; 72 | 0.4% |
| 1.31 | 1.79 | 1.01 | 1.04 | 0 | 58; 74 | 8.1% |

**Alone, all three meet it.** In the two slower runs the slowest payment came 16 blocks before L, while the new nodes synced on the same machine, and none near L waited over 1.7 s.
That agrees with [the earlier rehearsals](stock-start.md#rehearsals): the cost is that of sharing cores. The 14 refusals did not recur, and their cause was not read.

## The first results

`make baseline` at `a34e1ad`, on 32 cores with no other work. Each round runs all six, four at a time, which used 21 cores on average.
*Early* gives the new set 90 blocks, and *late* 10, which is less than it needs. No run lost a payment.

| | Slowest payment, s | Before the plan, s | Longest block, s | Refused | Ready, s | Cores a validator | Checks failed |
|---|---|---|---|---|---|---|---|
| This version | 1.4 / 1.8 / 1.3 | 1.2 | 1.1 / 1.2 / 1.1 | 0 | 8.5 / 7.0 / 7.2 | 0.24-0.25 | none |
| First version | 2.4 / 3.5 / 3.3 | 1.6 / 1.8 / 2.0 | 1.8 / 1.4 / 1.6 | 0 | 43.0 / 37.0 / 35.5 | 0.86-0.99 | none |
| Expert, early | 5.3 / 3.4 / 4.7 | 1.3 | 2.6 / 2.2 / 2.3 | 0 / 1 / 0 | 16.8 / 16.5 / 14.8 | 0.54-0.68 | 1.7 |
| Expert, late | 8.1 / 7.5 / 8.4 | 1.4 | 5.2 / 5.1 / 6.0 | 0 / 0 / 1 | 14.8 / 13.8 / 14.8 | 0.46-0.48 | 1.7, 4.5 |
| By the book, early | 16.0 / 14.9 / 16.7 | 1.5 / 1.4 / 1.3 | 2.1 | 374 / 567 / 409 | 19.0 / 18.2 / 16.0 | 0.70-0.72 | 1.7, and the link's |
| By the book, late | 27.0 / 23.0 / 22.6 | 1.4 / 1.3 / 1.3 | 11.3 / 6.6 / 6.8 | 898 / 670 / 754 | 18.8 / 16.8 / 16.0 | 0.43-0.52 | 1.7, 4.5, and the link's |

- **Done perfectly, at this size, stock is good.** A restart costs its users 2 to 4 s. Most of the rest is the filter, which a team can delete.
- **What a team cannot delete is the fixed height.** Late, the old set hands over with none of the new set ready (4.5), and the chain stops
  until it is. That is seconds for 100 MB. For 30 GB it is [however much of a sync](research-state.md) is left.
- **The broken link** (2.1, 2.8, 2.9, 3.2, 3.8) is the one whose relayer only skips, and slept through the switch. Its client stayed below L, with 152
  to 261 packets pending. It is stuck and not damaged: the expert's one update frees it.
- **1.7** is a promise that stock never made. A node that joined by state sync says "not found" of a payment saved before it joined.
- **The first version was slower to ready than stock**, on the same store and state sync. Its nodes count only once they also say that they are
  ready, and its new nodes make snapshots too. We did not separate the two.

**With faults**, which the table has none of, there was one run, on a busy machine: a quarter of the old set killed across the upgrade, and
30% of the new at L, for 10 s each. The chain changed hands and the old node came back. One new node never did, which ended the run. It had been killed
after executing the upgrade's block and before its commit was done. On restart it computed another app hash for that block, and panicked with
`version 49 was already saved to different hash`. The likely cause, not confirmed, is that the SDK loads a newly added store at its latest version, so
that the handler runs on its own results. If so, any upgrade that adds a store to IAVL has that window, the one that adopts our module included.
(It was [confirmed later, and our node mends it](adoption.md#a-kill-during-the-upgrade).)

## What favours whom

For stock: binaries are swapped within 20 ms and without a backup. The hub's epoch is 5 blocks and not 600, and its set changes every 10 s, so the
update that lifts the filter is waiting. Nodes have our consensus timers and IAVL settings. One counts as ready once it is at the tip.

For us: the upgrade that adopts the module is not in the run. It costs each old node a binary swap and the chain [one pause](adoption.md), on a day when
nothing else changes. And old stock nodes make a snapshot every 37 s, which is in their cores.

A step is one command by one party. Stock's are counted by the script as it does them, and those that both ways share from the scenario. By the
same count, 80 validators, 180 and 40 links take 365 steps with none at the switch, against 926 with 301.

## Wrong guesses

- **"Stock loses 800 payments."** So said the first runs with the filter. The fault was our wallet's. Payments in the upgrade's own block are
  failed by the filter before they spend their sequence number. The wallet took them as saved, and all its later ones waited behind the gap.
  It now sends again whatever a block turned away uncharged, and counts that as refused.
- **"A relayer that only skips always breaks."** None did, in the first trials. One that submits a header at every block lands L by luck. It has to
  miss that block, so two of the three relayers now sleep through it.
- **Stock was ready after 37 and 67 s** in the first trial, with five networks at once and every node making snapshots. With four, and snapshots on old
  nodes alone, it is 14 to 19 s.
