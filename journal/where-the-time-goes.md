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

Off, a mark is two atomic loads: 4 to 5 ns. On, it is 58 to 111 ns (`go test -bench . ./internal/trace`, on a crowded machine). A payment makes three in the whole network, against 500 µs on each node.
So rehearsals trace by default, and `trace = false` turns that off. No other node traces.

## The table

The main job is a handoff under load. **This is not its full size.** It is `surge.toml` on one machine: 4 validators hand over to 4, with 2 GB of state, at 4,000 payments a second and peaks of 8,000.
The full sizes are 180 validators, and 30 GB, on many machines. Nodes are 50 ms apart each way, and one is 120. One old validator leaves during the sync, and one new one hangs for 50 s from the handoff.

```
changeover rehearse lab/scenarios/surge.toml --out out/surge --replay never
```

These are three runs of 2cc37521, on a virtual machine of 32 AMD EPYC cores that ran nothing else. Its host withheld 0.1, 0.3 and 0.4% of them, and 1.6% in the worst ten seconds. All passed the audit, with a million payments each.

### Beside the limit

| | Took | The limit | How that was counted |
|---|---|---|---|
| From the plan to L | 55.5 / 51.3 / 50.9 s | 3 s; **20 s** with the cap on uploads | A joiner needs about 13 core-seconds for the 1.07 GB that is stored ([the floors](joining-on-two-cores.md#the-floors), scaled), and four share 17 idle cores. But validators upload 20 MB/s each, so 1.1 copies from four, and then three, take 17 s. A heartbeat and the gate's blocks add 3. |
| A typical payment, with nobody hung | 0.50 / 0.48 / 0.49 s | **0.20 s** | Four delays of 50 ms: the proposal, two votes and the answer |
| The slowest of the chain's own | 2.0 / 1.7 / 1.9 s | **0.27 s** | The same, when the quorum needs the validator that is 120 ms away |
| The slowest on any chain | 2.9 / 4.3 / 3.0 s | | These are transfers on the linked chains, which are stock. |
| A validator's CPU for a payment | 514 / 487 / 508 µs | **65 µs** | [The signature and the tree's hashes](cost-of-a-payment.md), with no networking or storage |

### Phases

Seconds from the plan's approval. With four joiners, 90% of them is the last.

| | Half | 90%, and the last | Which |
|---|---|---|---|
| Sync | 43.5 / 36.3 / 36.9 | 45.5 / 40.3 / 42.0 | new2, new1, new2 |
| Catching up | 45.5 / 40.3 / 39.0 | 46.5 / 40.3 / 42.0 | new3, new1, new2 |
| Ready | 50.5 / 43.3 / 44.0 | 51.5 / 47.4 / 47.0 | new0, new1, new1 |
| First vote | 56.3 / 52.1 / 51.6 | 127.5 / 123.0 / 122.3 | new0, which hung |

### Payments

In ms, over the whole run. That commit had no marks in the mempool, so four stages are one row.

| Stage | Typical | The slowest 1% |
|---|---|---|
| In the wallet | 2 / 2 / 2 | 3 / 5 / 4 |
| To the node, admission, gossip and the wait for a proposal | 203 / 201 / 200 | 617 / 627 / 552 |
| Propagation | 78 / 76 / 77 | 138 / 106 / 138 |
| Prevote | 79 / 79 / 80 | 111 / 142 / 128 |
| Precommit | 58 / 57 / 58 | 68 / 72 / 75 |
| Execution, beyond the votes | 21 / 19 / 19 | 46 / 73 / 41 |
| Vouching | 57 / 56 / 57 | 84 / 74 / 82 |
| Answer | 76 / 73 / 73 | 140 / 149 / 121 |
| **All** | **573 / 563 / 566** | **1,206 / 1,248 / 1,142** |

### What the nodes were doing

Shares of a node's time, in percent. The kernel's is an upper bound on sending. The machine as a whole was 48 / 47 / 46% busy.

| | Computing | In the kernel | Wanting a core | On disk | Waiting for peers, clients or timers |
|---|---|---|---|---|---|
| A joiner, until it was ready | 36 / 43 / 44 | 24 / 10 / 10 | 17 / 17 / 19 | 1 / 1 / 0 | 22 / 30 / 27 |
| A validator | 61 / 63 / 63 | 13 / 10 / 10 | 17 / 18 / 18 | 1 / 0 / 0 | 8 / 9 / 9 |

A joiner kept 1.4 to 1.7 cores busy, and a validator 2.7, of the eight that each may use. On average 0.1 of a thread was waiting for the disk.

### Why the last were last

- **Joiners have no tail.** The last is within 5 s of the median, and no node is always last. They wait for the validators' uploads, or so their idle cores suggest. Then 5 to 7 s pass between the tip and `ready`, and 4 more before L.
- **The last to vote had a fault.** It hung for 50 s, and then needed 22 s more to catch up and vote.
- **The slowest payment met the handoff.** In each run it fell due within a few seconds of L, was sent three times, and spent 1.2 to 1.6 s before its block was proposed.
- **The typical payment waits for others.** About 300 ms is six message delays, and most of the rest is the wait for the next block.

## What stands in the way

No speed work was done with this. The table gives the order for it:

1. **Admission of one busy account,** under [a varied load](what-wallets-send.md). The waits above hold only for equal payments. With real fees the slowest is 12 to 36 s.
2. **CPU,** at nearly eight times its floor. It leaves nothing for a host that withholds some.
3. **Two of the six message delays,** and the second that a payment loses at the handoff.
4. **The sync,** at over twice what the cap on uploads allows.
