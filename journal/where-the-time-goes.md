# Where the time goes, and the tracer that says so

## The problem

A report gave how long payments waited, and not where. A throwaway tracer on 0.3.0 showed that the long tail was in admission, and not in consensus.
That one had 21 kinds of mark in six packages, marked every transaction on every node, and needed pandas and one machine.

## The tracer

[The scenarios' page](../lab/scenarios/README.md#where-the-time-went) defines the stages. A node marks nine points, if `CHANGEOVER_TRACE` names a file. The lab knows the rest already: when a payment was due, sent and seen, its block, and that block's proposer and voting power.

| Option | Outcome |
|---|---|
| No hooks: the times in votes, and subscriptions to CometBFT's events | It needs no code in the node, and works on any release. But nothing outside shows admission or gossip, which is where the tail was. A subscriber's times also include the node's delay in telling it, which grows just when the node is starved. |
| Prometheus histograms | They cannot say where *the slowest* payment waited, since each stage's tail is other payments'. |
| Mark every transaction on every node | 260 nodes at 1,500 a second would write 7 MB a second. |
| Mark one in a hundred | It misses the slowest. |
| **Mark every transaction, but only where it enters and where it is proposed** | Three marks of 17 bytes, however many nodes there are. |

The marks stay in a file until the run ends, and then join the record. So `changeover audit` gives the same tables again, and many machines need nothing new. A machine that is lost takes its marks with it.
A stage with a mark missing is reported as `untraced`, and never given to its neighbour.

For what the nodes were doing, Go's CPU profile would tell sending from other work in the kernel. But it costs a few percent, misses every wait, and has to be sorted by the names of functions.
So the lab reads the kernel's counters, and looks at the state of each node's threads. That works on any program, 0.3.0 included. It cannot split the kernel's time, which is therefore an upper bound on sending.

### What it costs

Off, a mark is two atomic loads: 4 to 5 ns. On, it is 58 to 111 ns (`go test -bench . ./internal/standard/trace`, on a crowded machine). A payment makes three in the whole network, against 500 µs on each node.
On real nodes the difference is within the noise: two pairs cost 296 and 317 µs with it off, and 324 and 315 on, with the same waits. Two pairs cannot exclude a few percent.
Those were `CHANGEOVER_TRACE=FILE bin/bench-payments --accounts 200000 --gb 0.1 --cores 8 --rate 4000 --payments 60000 --batch 1`, with no steal. The cost of looking at threads was not measured by itself.
So rehearsals trace by default, and `trace = false` turns that off. No other node traces.

## The table

The main job is a handoff under load. **This is not its full size.** It is `surge.toml` on one machine: 4 validators hand over to 4, with 2 GB of state, at 4,000 payments a second and peaks of 8,000.
The full sizes are 180 validators, and 30 GB, on many machines. Nodes are 50 ms apart each way, and one is 120. One old validator leaves during the sync, and one new one hangs for 50 s from the handoff.

```
changeover rehearse lab/scenarios/surge.toml --out out/surge --replay never
```

It ran on a virtual machine of 32 AMD EPYC cores that ran nothing else, in this order, each version under its own lab. A run has 1.0 to 1.1 million payments. None was refused or lost, and no packet was refunded.
Steal is of the whole run. 0.3.0's own waits are from a later `changeover audit` of its record.

| Version | Steal | Slowest: before, syncing, switch, after | The same, of the chain's own | µs a payment | Plan to L, s | Audit |
|---|---|---|---|---|---|---|
| 0.3.0 | 1.1% | 2.7, 1.9, 2.2, 2.6 | 1.0, 1.2, **1.7**, 1.2 | 537 | 55.6 | Passed |
| 9cabf143 | **6.3%** | 4.0, 8.0, 10.4, 3.2 | 2.7, 8.0, **10.4**, 1.9 | 627 | 68.1 | **Failed:** the wallets were late with 2,024 payments |
| 0.3.0 | 0.2% | 2.5, 2.8, 2.2, 2.9 | 0.8, **2.8**, 1.9, 1.0 | 551 | 59.9 | Passed |
| 9cabf143 | 0.3% | 2.0, 1.6, 2.0, 3.5 | 0.8, 1.6, **1.9**, 1.4 | 500 | 48.4 | Passed |
| 0.3.0 | 0.2% | 2.2, 1.5, 1.9, 3.1 | 0.8, 1.1, **1.6**, 1.2 | 482 | 52.2 | Passed |
| 9cabf143 | **4.7%** | 2.4, 1.8, 2.4, 4.0 | 1.1, 1.1, 2.0, **2.4** | 538 | 49.6 | Passed |

**These runs show no difference between the versions, and cannot exclude one.** The host withheld over 20% in the worst ten seconds of two of 9cabf143's runs, and little from any of 0.3.0's. Its one quiet run is within 0.3.0's range for its own waits and its CPU.
So are three earlier, quiet runs of 2cc37521, with the tracer on: 2.0 / 1.7 / 1.9 s, and 514 / 487 / 508 µs.

The rest is of the three runs of 9cabf143, in their order. The second is the quiet one.

### Beside the limit

| | Took | The limit | How that was counted |
|---|---|---|---|
| From the plan to L | 68.1 / 48.4 / 49.6 s | About 6 s; **20 s** with the cap on uploads | A joiner needs about 13 core-seconds for the 1.07 GB that is stored ([the floors](joining-on-two-cores.md#the-floors), scaled), and four share 17 idle cores: 3 s. But validators upload 20 MB/s each, so 1.1 copies from four, and then three, take 17 s. A heartbeat and the gate's blocks add 3 to either. |
| A typical payment, before the plan | 0.60 / 0.48 / 0.52 s | **0.20 s** | Four delays of 50 ms: the proposal, two votes and the answer |
| The slowest of the chain's own | 10.4 / 1.9 / 2.4 s | **0.27 s** | The same, when the quorum needs the validator that is 120 ms away |
| A validator's CPU for a payment | 627 / 500 / 538 µs | **65 µs** | [The signature and the tree's hashes](cost-of-a-payment.md), with no networking or storage |

### Phases

Seconds from the plan's approval. With four joiners, 90% of them is the last.

| | Half | 90%, and the last | Which |
|---|---|---|---|
| Sync | 50.8 / 36.3 / 39.6 | 51.8 / 39.4 / 40.7 | new3, new1, new2 |
| Catching up | 50.8 / 36.3 / 39.6 | 55.9 / 39.4 / 40.7 | new1, new1, new2 |
| Ready | 57.9 / 43.4 / 46.0 | 63.0 / 44.4 / 46.7 | new3, new0, new2 |
| First vote | 68.9 / 49.1 / 50.3 | 142.4 / 119.2 / 124.1 | new0, which hung |

### Payments

In ms, over the whole run.

| Stage | Typical | The slowest 1% | The slowest |
|---|---|---|---|
| In the wallet | 3 / 2 / 2 | **4,492** / 3 / 109 | 2,988 / 1 / 1 |
| Wallet to node | 2 / 1 / 1 | 495 / 7 / 22 | **6,328 / 1,143** / 75 |
| Admission | 6 / 1 / 1 | **1,291** / 21 / 200 | 128 / 0 / 391 |
| Gossip | 53 / 41 / 45 | 101 / 77 / 115 | 0 / 60 / 72 |
| Wait for a proposal | **210 / 155 / 157** | 303 / **440 / 649** | 167 / 237 / **1,139** |
| Propagation | 100 / 77 / 82 | 153 / 111 / 294 | 201 / 137 / 251 |
| Prevote | 112 / 79 / 90 | 125 / 124 / 135 | 294 / 62 / 122 |
| Precommit | 63 / 58 / 59 | 75 / 68 / 118 | 51 / 121 / 122 |
| Execution, beyond the votes | 36 / 18 / 23 | 80 / 90 / 84 | 47 / 11 / 90 |
| Vouching | 65 / 57 / 57 | 85 / 78 / 84 | 90 / 49 / 3 |
| Answer | 95 / 74 / 78 | 145 / 104 / 165 | 123 / 62 / 161 |
| Untraced | 1 / 1 / 1 | 0 / 0 / 0 | 0 / 0 / 0 |
| **All** | **745 / 563 / 597** | **7,345 / 1,123 / 1,975** | **10,417 / 1,884 / 2,427** |

### What the nodes were doing

Shares of a node's time, in percent. The kernel's is an upper bound on sending. The machine as a whole was 55 / 45 / 46% busy.

| | Computing | In the kernel | Wanting a core | On disk | Waiting for peers, clients or timers |
|---|---|---|---|---|---|
| A joiner, until it was ready | 38 / 45 / 43 | 10 / 10 / 10 | 29 / 18 / 24 | 2 / 1 / 2 | 22 / 26 / 21 |
| A validator | 62 / 63 / 63 | 10 / 10 / 10 | 23 / 18 / 21 | 0 / 1 / 0 | 4 / 8 / 6 |

A joiner kept 1.4 cores busy, and a validator 2.6 to 3.4, of the eight that each may use. On average 0.1 to 0.2 of a thread was waiting for the disk.

### Why the last were last

- **Joiners have no tail.** The last is about 5 s behind the median at most, and no node is always last. They wait for the validators' uploads, or so their idle cores suggest. Then 5 to 7 s pass between the tip and `ready`, and 3 to 5 more before L.
- **The last to vote had a fault.** It hung for 50 s, and then needed 21 to 25 s more to catch up and vote.
- **In the quiet run, the slowest payment met the handoff.** It was sent three times, and took 1.1 s to reach a node that admitted it. In the third run it waited for a proposal, during a peak.
- **In the first run it was a slower machine,** with the handoff in a peak. The host withheld 9% under load, and the slowest 1% spent 6.3 of their 7.3 s getting in. Consensus hardly slowed for them.
- **The typical payment waits for others.** About 300 ms is six message delays, and 155 the wait for the next block.
- **The slowest on any chain** was a transfer on a linked, stock chain, in every run of either version but the one that failed its audit.

## What stands in the way

No speed work was done with this. The table gives the order for it:

1. **Getting in.** The waits above hold only for equal payments on a quiet host. A few percent of steal, or [a varied load](what-wallets-send.md), puts seconds before and in admission, while blocks keep coming.
2. **CPU,** at about eight times its floor.
3. **Two of the six message delays,** and the second that a payment loses at the handoff.
4. **The sync,** at over twice what the cap on uploads allows.
