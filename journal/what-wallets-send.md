# What wallets really send

## The problem

Our figures came from equal payments: one fee, one gas limit, one denomination, no memo, and a recipient that exists. The benchmark also sent a hundred in a request.
It said 165 µs a payment, while a rehearsal of 0.3.0 cost 567 to 622. A profile showed one reason: a single IBC transfer takes a busy account off the pool's typed path until its queue is empty, and so does a fee unlike the last.
No wallet that estimates its gas pays one fee twice. So the quick path might be serving only our own load.

## The mix

[The scenarios' page](../lab/scenarios/README.md#a-varied-load) has the shares, and [`lab/internal/varied`](../lab/internal/varied/varied.go) is their one source. They are our guess at a payments chain. We had no real chain's traffic to fit them to.

| Choice | Why | What else was weighed |
|---|---|---|
| The mix has its own random numbers. | The same senders pay at the same moments with it and without, so the ratio of two runs is the cost of variety alone. A test holds that. | Drawing from the schedule's would have changed every old scenario's traffic. |
| The second denomination is 1,000 ordinary balances in the genesis file. | 0.3.0 reads that file, so later figures can be compared with it. Those accounts send about 70% of `surge.toml`. | A field of the population, which 0.3.0 would ignore. Vouchers from a link, which come late, and in amounts that depend on the relayers. |
| It adds no IBC transfers to a scenario. | `cross_chain` already draws their senders from the busiest. More would load the relayers and the linked chains too, and blur the ratio. The benchmark has none of its own, so there it adds 1%. | |
| No plain payment becomes a `MsgSend`. | That stores no record, and is cheaper than Larkspur's payment. It would flatter the ratio. | |
| It is refused with `--daemon`. | The rehearsal fits the rate to a team's block gas by trial, and a team's chain may forbid these messages. `load.messages` is for them. | |

Not varied: the denomination of fees, the signing mode, multisig and other kinds of key, fee grants, and timeout heights.

The audit treats these transactions as any others: each must succeed, and the replay on stock IAVL must give the same results, events and roots.
Its surveys also prove the sampled accounts' second balances and 32 first-time recipients', and it holds the second denomination's supply and escrows to the blocks.

## What it costs

**On `surge.toml`, variety costs a validator 1.3 to 1.5 times the CPU, and the chain no longer keeps up with a peak.** The aim is 1.25 times, or better 1.1.

```
changeover rehearse lab/scenarios/surge.toml --out out/plain --replay never
changeover rehearse lab/scenarios/surge.toml --out out/varied --replay never --set load.varied=true
```

These are of 2cc37521, whose node is 0.3.0's but for the tracer and some renaming. They ran in this order, on a virtual machine of 32 AMD EPYC cores that ran nothing else. Waits are of the chain's own payments.

| Load | Steal (worst 10 s) | µs a payment | Median across the switch, s | Slowest: before, syncing, switch, after | Audit |
|---|---|---|---|---|---|
| Plain | 0.1% (0.2) | 514 | 0.66 | 1.1, 1.6, 2.0, 1.2 | Passed |
| **Varied** | 0.0% (0.1) | **678** | 1.51 | 1.1, 4.3, **12.4**, 3.6 | Passed |
| Plain | 0.3% (1.1) | 487 | 0.66 | 0.8, 0.8, 1.7, 1.5 | Passed |
| **Varied** | 9.4% (21.5) | **840** | 8.13 | 4.5, 20.4, **35.9**, 22.5 | Failed: the wallets were late with 2,865 payments |
| Plain | 0.4% (1.6) | 508 | 0.65 | 0.8, 1.1, 1.9, 1.2 | Passed |
| **Varied** | 0.1% (0.5) | **752** | 1.49 | 1.2, 4.6, **18.8**, 7.0 | Passed |

Each run had 1.0 to 1.2 million payments. None was refused, lost or failed, and no packet was refunded. The handoff took 70 to 91 s from the plan, against 51 to 56.

- **On average the machine was not full.** It was 61 to 67% busy, against 47%. A validator used 3.4 to 4.0 cores of its eight threads, and a thread wanted a core hardly more often than under the plain load (0.74 and 0.80 against 0.65, in the quiet runs). These means hide the peaks, when it was fuller.
- **It is not consensus.** From the proposal to the answer took 0.9 to 1.0 s for the slowest 1% of the quiet runs, who waited 8 and 14 s.
- **They waited to get in.** Of those 8 and 14 s, 3.9 and 9.4 were in the wallet, and 3.4 and 3.6 between there and the proposal, which this commit did not divide.
  A wallet stops at 4,096 unanswered requests. The busiest account sends 12% of the load, or about 900 a second at a peak, so that is about 4 s of its payments. We infer that the node takes one account's payments more slowly than they come.
- **Before the plan the two loads look alike:** in the quiet runs the median was 0.5 s under both. A short run would have found nothing.

One later run, of 9cabf143 at 0.3% steal, has every stage. It cost 682 µs against 500, passed the audit, and its slowest waited 7.2 s.
Its slowest 1% waited 5.3 s: 2.4 in the wallet, 0.2 on the way, **0.8 in admission,** 0.2 in gossip, 0.6 for a proposal, and 1.2 from there to the answer. One run does not show that it is better than 2cc37521.

### The benchmark

With cores to spare, on the quiet machine, 9cabf143 cost **444 and 447 µs** under `--varied`, against 296 and 317 under `--batch 1`. That is 1.4 to 1.5 times. No wait reached 0.4 s.
The flags were `--accounts 200000 --gb 0.1 --cores 8 --rate 4000 --payments 60000`.

The rest is 0.3.0's program under today's benchmark. Two validators and the load shared four cores of a crowded machine, so trust only the ratio. The three loads ran in turn.

```
bin/bench-payments --program OLD/bin/larkspurd --accounts 200000 --gb 0.1 --cores 2 --seed 5 --rate 1000 --payments 30000 [--batch 1 | --varied]
```

| Load | µs a payment | Steal, % | Slowest, s |
|---|---|---|---|
| Plain, in batches | 535 / 640 / 571 | 6 / 15 / 40 | 0.5 / 0.6 / 1.2 |
| Plain, a request each | 624 / 650 / 557 | 19 / 12 / 30 | 0.5 / 0.5 / 1.1 |
| Varied | **725 / 870 / 913** | 13 / 29 / 34 | 3.5 / 4.4 / 0.9 |

`demo.toml` with `--binaries OLD/bin --set load.varied=true` passes the whole audit on 0.3.0's nodes, with the replay.
