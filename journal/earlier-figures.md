# Figures of earlier versions

These runs were made before 0.4.0, on fast nodes unless a section says otherwise. [The figures](../docs/figures.md) has the current ones.

## Across continents

Each validator had a 4-core machine, and round trips between them took 100 ms. [The journal](across-continents.md) has every run.

| Scenario | Result | Aim |
|---|---|---|
| [`peak.toml`](../lab/bench/scale/peak.toml): 16 hand over to 28, at 1,500 a second with bursts of 3,000; the two largest new ones are killed at the handoff | In three runs the slowest transaction waited **6.6, 7.1 and 7.0 s**. The code from before that work ran twice in between, and was stopped when its waits reached 37 and 54 s. | 8 s |
| The same: until two-thirds of the new power had 4 GB of state; until the killed were back | 44.5 to 47.5 s; 16 to 25 s | 60 s; 30 s |
| 20 validators, at a steady 1,500 a second | The slowest 1% waited **1.8 s** | 2.5 s |
| 20 validators with a quarter of the power dead, offered 2,800 a second for two minutes | They kept up, and the slowest waited 7.8 s | All of it |
| 12 new validators fetch 30 GB, at 1,500 a second | All were ready after **307 s**, on earlier code | 7 minutes |
| 20 validators at one site, offered 4,000 a second | They committed **3,665** a second, and waits rose to 18 s | All of it |

## At full size, at one site

In [this scenario](../lab/scenarios/larkspur.toml), 80 validators hand over to 180, each on a 4-core machine. There are 30 GB of state, 2 million accounts, 1,500 signed transactions a second,
40 counterparties, 60 relayers and 1,000 light clients. A fifth of the old voting power leaves early, a tenth of the new is killed just before the handoff, and the provider's updates are shuffled.
It ran on 664 machines, 1 to 2 ms apart, at a75ed47. [The journal](full-size.md) has the reports, the machines and every attempt.

| | |
|---|---|
| **The slowest transaction across the handoff** | **3.0 s** |
| The slowest before the plan, and in the whole run | 2.5 s, and 5.3 s |
| Transactions refused or lost, of 591,510 | None |
| From the plan until two-thirds of the new voting power was ready, and until all was | 128 s, and 227 s |
| The old set's share of the state that was uploaded | 1.4% |
| From the new set's first block until every counterparty with a relayer awake carried a packet | 1.5 s |
| Packets refunded, of 35,324, and ordered channels closed | 6,045, and 8 |
| One validator | 1.2 cores at the median; at most 5.8 GB of memory and 17.3 GB of disk |

Two of those say less than they seem to.

- **The 1.5 s leaves out four counterparties,** whose only relayers slept for about seven minutes, as the scenario asks. Nothing crossed to them until those woke. In that version couriers kept
  light clients up to date, and carried no packets. They now [rescue](../docs/reference/courier.md#rescue) them, and reports give both figures.
- **"None lost" is of wallets that send a transaction again** if it is not in the next two blocks. It does not show what a wallet that sends once would meet. Rehearsals now have such wallets too.

## At a distance, and under a heavy loss

These had the same validators and load, with 2 GB of state and 4 counterparties, [at eff005a](scale.md).

| | Slowest 1% | Slowest before the plan | Slowest across the handoff | Cores for a validator |
|---|---|---|---|---|
| One site | 2.4 s | 2.7 s | **2.6 s** | 1.2 |
| Three sites, 100 ms apart | 5.2 s | 6.3 s | **5.8 s** | 1.2 |
| 32.9% of the new voting power dies at the handoff | 8.1 s | 3.4 s | **9.7 s** | 1.3 |

## On standard nodes

With two validators on each side, on one large machine, standard nodes carried 1,200 transactions a second across a handoff, and the slowest waited 1.9 s. At 1,600 they fell behind.
Each rate was [run once](both-kinds-checked.md#the-highest-rate-on-standard-nodes).

## A hundred handoffs in a row

[One small network](../lab/scenarios/hundred.toml) changed hands 100 times in a quarter of an hour, through all three sources, at 20 transactions a second. It did so once on each kind of node, at efe86cc, with a clean audit.
In the last ten handoffs, as in the first ten, the median from the plan to the handoff was under 9 s for the provider and under 4 s otherwise, and the next block came 0.25 s later.
A node's memory rose as its caches filled, to at most 737 MB on fast nodes and 628 MB on standard ones. Under the same load with only four handoffs it rose to 728 MB and 625 MB. [The journal](a-hundred-handoffs.md) has the rest.

## Where it fails

These were run at 52c7aee, an early version, and each row says what has been done since. The journal lists [what still fails](README.md#known-and-still-open). A chain that is near its capacity has no room to clear the backlog that a fault leaves.

| Run | What happened |
|---|---|
| 20 validators hand over to 45, with 30 GB. Each adds 40 to 50 ms to what it sends. The load is 1,500 a second, with bursts of twice that. A quarter of the new voting power dies for 75 s. | The gate opened into a backlog of 18 s. The chain then committed about 1,200 a second, and had not caught up five minutes later. **The slowest transaction waited 143 s,** and 1,791 were refused. That broke the promise of 60 s. The causes have [since been mended](#across-continents), but this run has not been repeated. |
| Peak traffic, on 85 machines: 1,875 a second on average | The chain committed about 1,700 a second. The slowest transaction waited 12.7 s before the plan, 58.7 s across the handoff and **62.3 s** after it, and 1,121 were refused. This has [since been mended](#across-continents). |
| Relayers wake to 23,600 waiting transfers, on two counterparties | They cleared about 115 a second, which is too slow for the audit's limit. This has [since been mended](backlogs.md). |
| Relayers sleep or misbehave | Up to half of all packets were refunded, ordered channels closed, and one counterparty carried nothing for 132 s after the handoff. The promises allow that, but users would call it downtime. Couriers now [rescue such packets](rescue.md). |

## At peak traffic, on 0.2.0

One 32-core machine, three times in turn with f060093 under the same wallets.

| Scenario | The slowest payment, s | Aim | Also |
|---|---|---|---|
| [`surge.toml`](../lab/scenarios/surge.toml): 4 hand over to 4, at 4,000 a second with peaks of 8,000, 100 ms or more apart. One new validator hangs for 50 s from the handoff. At 8612fbce. | **2.48 / 4.69 / 2.53** | 3 | In the second run the host withheld CPU, and the run failed because its own wallets were late. In the others the median was 0.5 to 0.6 s, and a payment cost a validator 371 and 358 µs. Wallets that keep to one node and never resend got errors for 5,100 of 53,000 payments, and most of those were never committed. |
| The same, on f060093's nodes | 27 / 86 / 41 | | Each run was stopped after 200 s, still behind. |
| [`default-rate.toml`](../lab/scenarios/default-rate.toml): standard nodes on the chunked store at 1,500 a second, on the other 16, at e23b7cda | **1.61 / 1.60 / 1.60** | 3 | The median was 0.96 s. f060093 was at 146 / 147 / 150 when stopped after 200 s. |

## The cost of a payment, on 0.2.0

These are by [`make bench-payments`'s method](../lab/bench/payments/README.md): two validators, 2 million accounts, uneven traffic in batches. They are of b09710fa, in turn with f060093, on a 32-core AMD EPYC machine that ran up to three such networks at once.

| Node | Cores | Payments a second | µs of CPU for each |
|---|---|---|---|
| **Fast** | 4 | **17,598 / 19,426 / 18,355** | **208 / 194 / 204** |
| | 2 | 9,293 / 10,492 / 10,057 | 201 / 181 / 187 |
| | 8 | 31,925 / 29,134 / 29,553 | 193 / 211 / 209 |
| Fast, a fifth of other transactions | 4 | 11,783 / 12,897 / 12,802 | 280 / 264 / 273 |
| Fast, a request for each payment. The first and last runs had about 1,000 refusals. | 4 | 13,655 / 15,452 / 14,479 | 232, in the second; the other readings were faulty |
| Fast, one validator | 4 | 17,928 / 18,060 / 16,371 | 194 / 186 / 204 |
| The same, with 30 GB and 20 million accounts | 4 | 16,526 / 15,451 / 15,599 | 215 / 231 / 228 |
| **Standard,** on the chunked store | 4 | **2,519 / 2,676 / 2,518** | **841 / 823 / 869** |
| Fast, at f060093 | 4 | 5,275 / 5,711 / 5,670 | 598 / 585 / 592 |
| Standard, at f060093 | 4 | 978 / 971 / 944 | 2,032 / 1,897 / 1,902 |

## Between 0.3.0 and 0.4.0

This is the page of figures as it stood at 76aa2890, before it was cut to the current ones.

### A failure at peak traffic

These ran by `changeover rehearse` on one 32-core machine, three times in turn with the earlier version that is named. The waits are of wallets that send again when they get no answer.

| Scenario | The slowest payment, s | Aim | Also |
|---|---|---|---|
| [`surge.toml`](../lab/scenarios/surge.toml): 4 hand over to 4, at 4,000 a second with peaks of 8,000, 100 ms or more apart. One new validator hangs for 50 s from the handoff. At 99527130. | **2.81 / 2.09 / 3.05** | 3 | Without the linked chains' own transfers, it was 1.59 / 2.09 / 3.05. The typical payment waited 0.5 s, and cost a validator 360 / 366 / 371 µs. Wallets that keep to one node and never resend get errors when that node hangs or leaves: a tenth of their payments did on 0.3.0. |
| The same, on 0.3.0 | 4.06 / 2.54 / 3.11 | | A payment cost 565 / 499 / 553 µs. The host withheld about 1% of the CPU from the first and third runs, and a tenth of that from the others. |
| [`peak-small.toml`](../lab/scenarios/peak-small.toml), on 16 cores, at e23b7cda | 2.04 / 1.73 / 2.02 | 1.5 | The median was 0.47 s. f060093 was at 11.1 / 2.2 / 2.4 when stopped after 200 s. |
| [`default-rate.toml`](../lab/scenarios/default-rate.toml): standard nodes on the chunked store at 1,500 a second, on 16 cores, at 6f29f4d1 | **1.66 / 1.57 / 1.60** | 3 | The median was 0.93 s. 0.2.0 took 1.86 / 1.62 / 1.56. Wallets that never resend got 31 / 9 / 7 errors in 10,000 payments, against its 0 / 7 / 0. |
| [`crowd.toml`](../lab/scenarios/crowd.toml): 80 hand over to 180, at 50 a second. One run, of 609a374e alone. | 11.3 | 6 | The machine is short of CPU. Each of the 180 took 0.12 cores and 385 MB once the load had ended. [The journal](heartbeats-and-bystanders.md) has the rest. |

**Those loads are of equal payments.** With [fees, memos and denominations that differ](../lab/scenarios/README.md#a-varied-load), at bf8d91c6, the slowest of the chain's own payments in `surge.toml` waited **1.4 / 1.7 / 1.5 s,** and a payment cost 462 / 462 / 456 µs. The slowest on any linked chain waited 3.4 / 2.9 / 2.9 s.

In the table's runs of this version, wallets that resend had every payment committed, and no packet was refunded. All passed the audit. The first three scenarios ran without its replay.

### Near and above capacity

These ran on the same kind of machine. [The journal](headroom.md) has the commands, the older version's runs, and where the time goes.

| Load | Result |
|---|---|
| Two fast validators of two cores, at 1,500 a second with a minute at 3,000. At 1cd40c69. | The slowest payment waited **0.60 / 0.44 / 0.52 s.** On 0.3.0 it waited 11.2 / 2.0 / 1.2 s. |
| `default-rate.toml` at 2,500 a second, which is about the standard node's capacity. At 1cd40c69. | 9.3 / 3.8 / 38.4 s, and up to a quarter of the payments were refused at first. With 36% of the CPU withheld by the host, one run took 167 s. |
| [`overload.toml`](../lab/scenarios/overload.toml): twice the capacity of fast nodes, across a handoff. At bf8d91c6. | They committed 87% of their capacity. What they admitted waited 5.6 s at most, and a refusal 0.33 s. |
| The same, with ten times the capacity of standard nodes | 66%, 6.3 s and 2.7 s |

### On many machines

These are single runs on shared virtual machines, whose hosts at times withheld a third of the CPU. No transaction was refused or lost. All but the last passed the audit, with no packet refunded. The audit does not replay a state of 30 GB.
[The journal](the-harder-target.md) has the reports, the bottlenecks, and the runs that failed.

| Scenario | Machines | The slowest across the handoff, s | In the whole run | Aim | Two-thirds ready |
|---|---|---|---|---|---|
| [`consortium.toml`](../lab/scenarios/consortium.toml): 20 hand over to 24, with 30 GB, at 4,000 a second with peaks of 8,000, 100 to 240 ms apart. A quarter of the new power is cut off for a minute. At 6fd644ef. | 49, of 8 cores | **5.4** | **8.1** | 5 | 251 s |
| [`small-machines.toml`](../lab/bench/scale/small-machines.toml): 6 hand over to 8, with 30 GB, at 1,500 a second with peaks of 3,000, 100 ms apart. At a5597305, and at 6fd644ef. | 16; a validator has 2 cores | 15.5; 18.8 | **18.6; 29.1** | 10 | 343 s; 388 s |
| `crowd.toml`, 100 ms apart: at 50 a second (6aee823a), and at 400 (a5597305) | 16, of 8 cores | 3.6; 4.3 | **3.6; 4.3** | 6 | 12 s; 13 s |
| [`larkspur.toml`](../lab/scenarios/larkspur.toml): 80 hand over to 180, with 30 GB and 40 counterparties, at 1,500 a second, 100 ms apart. A tenth of the new power is killed. At 6fd644ef. | 290; a validator has 2 cores | **6.8** | **6.8** | 10 | 323 s |

The last failed its audit because its own wallets were late with 1,049 transactions, where 1,000 are allowed. In it 18,820 of 61,195 packets were refunded, since the scenario leaves four counterparties with no relayer and no rescue.

**Two cores carry 1,500 a second with 30 GB, but fall behind at 3,000.** In the runs with 30 GB a transaction cost a validator about 570 µs, since it also served wallets, relayers and joiners.

### The cost of a payment

These are by [`make bench-payments`'s method](../lab/bench/payments/README.md): two validators of four cores, 2 million accounts, uneven traffic in batches. They are of 6f29f4d1, in turn with 0.2.0, on half of a 32-core AMD EPYC machine whose other half ran `default-rate.toml`.

| Node | Payments a second | µs of CPU for each |
|---|---|---|
| **Fast** | **22,073 / 22,498 / 20,396** | **163 / 167 / 180** |
| Fast, on 0.2.0 | 16,816 / 22,125 / 22,357 | 220 / 167 / 163 |
| **Standard,** on the chunked store | **2,812 / 2,662 / 2,528** | **767 / 788 / 830** |
| Standard, on 0.2.0 | 2,736 / 2,590 / 2,965 | 761 / 824 / 697 |

The rest of this section is of b09710fa, as are [the runs on other numbers of cores, and with other loads](earlier-figures.md).

A fast node took at most 5.1 to 5.3 GB of memory, or 5.4 with 30 GB of state, and a standard node 3.1. A run is short, so it may include no checkpoint.
By RPC, `tx`, `commit` and a search by sequence are [4 to 9% slower](joining-on-two-cores.md) than at f060093. A standard node on stock IAVL commits about 900 a second, and a stock node of SDK 0.55 about 550. [The journal](cost-of-a-payment.md) has those runs, and the floor.

### Against the ICS changeover

Interchain Security has its own way to turn a sovereign chain into a consumer, at an upgrade height. This is one [small scenario](../lab/bench/baseline/scenario.toml) that stock software carries with ease:
4 validators hand over to 5, with 100 MB of state, 50 transactions a second and 3 counterparties. A cell has three runs, or one figure if they agree. It was measured on an earlier version, and `make baseline` repeats it.

| | Slowest transaction, s | Transactions refused | Counterparties cut off | Time to ready, s | Manual steps (at the handoff) |
|---|---|---|---|---|---|
| **changeover** | **1.4 / 1.8 / 1.3** | **0** | **0** | **8.5 / 7.0 / 7.2** | **15 (0)** |
| [Its first working version](first-working-version.md) | 2.4 / 3.5 / 3.3 | 0 | 0 | 43.0 / 37.0 / 35.5 | 15 (0) |
| ICS, expert, new set early | 5.3 / 3.4 / 4.7 | 0 / 1 / 0 | 0 | 16.8 / 16.5 / 14.8 | 37 (13) |
| ICS, expert, new set late | 8.1 / 7.5 / 8.4 | 0 / 0 / 1 | 0 | 14.8 / 13.8 / 14.8 | 37 (13) |
| ICS, by the book, early | 16.0 / 14.9 / 16.7 | 374 / 567 / 409 | 1 | 19.0 / 18.2 / 16.0 | 34 (10) |
| ICS, by the book, late | 27.0 / 23.0 / 22.6 | 898 / 670 / 754 | 1 | 18.8 / 16.8 / 16.0 | 34 (10) |

*By the book* keeps the filter that ICS's example applications put on transactions. An *expert* removes it, and submits the
handoff header to each counterparty. A script takes ICS's steps within 20 ms. Our rows leave out the earlier upgrade that adopts
the module, which halts the chain once. [The journal](baseline.md) has the rest.

## Before blocks had a budget and short ids

`small-machines.toml` waited 40.9 s with a plain load and 627 s with a varied one, and [both audits failed](larkspur-at-its-peaks.md#two-cores-on-few-machines). On CUBIC, `consortium.toml` [committed about 500 a second](at-full-size-again.md). Under overload, admitted payments [waited 9 to 24 s](headroom.md), and two audits failed at 7 and 10 times the capacity.
