# The gate and a backlog

**Problem.** In a run at peak traffic the gate armed while transactions were already waiting 18 s. The switch and a quarter of the new power dying came on top, and the slowest waited 143 s.
Waiting costs users nothing, but a gate must decide the same on every node, and a mempool is not in the chain's state.

| What could show a backlog | Why not, or why |
|---|---|
| Full blocks | The limit that binds is often a proposer's own, or its speed, and the module sees neither. A busy chain that keeps up has full blocks too. |
| Slow blocks | So has a chain with absent proposers, which is a reason to hurry. |
| How late heartbeats land | They go ahead of every other transaction. |
| The age of a mempool's oldest transaction, told by heartbeats | One with a low fee would hold the gate, for next to nothing. |
| **A mempool's size against recent blocks, told by heartbeats** | Chosen. It is the new validators' view, and they inherit the backlog. |

We compared these by argument, and built only the last.

A heartbeat has one more signed bit: whether its node has more transactions waiting than the chain has lately taken in three blocks, and in three seconds, and over 200.
A busy chain that keeps up has about one block's worth. The gate heeds the bit if **more than a third** of the new power sets it, which could keep the gate shut anyway by staying silent.

**It adds no timer.** A backlog only takes away the short cut at the margin, so the gate then opens as it would below it: when patience has run out, or the old set is at risk. The bound of promise 4.4 is
what it was. A stranger who pays for enough traffic can bring about that wait, and no more.

- Patience starts again at each new high of ready power, so small validators could have prolonged it by arriving one by one. Highs beyond the margin no longer count.
- A backlog does not close a gate that is armed. With bursts it might otherwise open and close for the whole of its patience.
- The model has no clock, and lets the gate be closed at any time. So it already covers this rule.

[One rehearsal](internal-review-7.md#the-gate-and-a-queue) shows it hold the gate, and then switch.

**Not shown.** The thresholds are reasoned, not tuned. A chain that is overloaded for good switches two minutes later than it did, into a backlog that has grown meanwhile.
