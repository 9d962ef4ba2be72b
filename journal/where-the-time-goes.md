# Where the time goes, and the tracer that says so

## The problem

A report gave how long payments waited, and not where. On 0.3.0 we guessed at consensus, until a throwaway tracer showed that the long tail was in admission.
That one had 21 kinds of mark in eight packages, marked every transaction on every node, and needed pandas and one machine.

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
