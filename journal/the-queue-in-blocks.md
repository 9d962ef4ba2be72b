# The queue, against what blocks commit

**The problem.** [The door](one-door.md) aimed at 2 s, and admitted payments waited 9 to 24 s under overload. It also refused 7,391 payments [at Larkspur's peaks](larkspur-at-its-peaks.md), which a short queue would have carried. An internal review found four causes.

- It sized the queue by the largest recent block, and blocks were sized by the queue.
- It took its rate from the waits of requests' first transactions, which blocks take early. Batches of one account made it admit five times its aim.
- It always let 1,000 wait, [whatever blocks held](bug-B161-a-long-queue-for-small-blocks.md), and counted a payout of 200 messages as one.
- Its model had blocks whose time did not depend on their size, and one node.

## The rule

The wait is the queue, divided by the capacity. The capacity is what blocks committed in a second when they last left a queue behind, or more if they have shown more since. It is never more than the chain's limits allow.

| Choice | Why | What else was weighed |
|---|---|---|
| Only blocks that leave a queue lower the capacity | Other blocks show the load, however slow they are | The best five seconds of the last 30, as the review proposed: after a handoff to slower machines it is wrong for 30 s. Not built. |
| A queue may grow to 10 s if it grows as in a peak | A peak of 1.25 times the capacity for 15 s leaves 3.75 s, beside two blocks under way. No one limit passes that and holds an overload to 5 s. | A fixed growth of 35% of the capacity: in the model, each lost round then began refusals, 6,000 to 15,000 of them |
| One probe, the oldest, says what blocks pass over | A peer's flood, or payments that wait for a predecessor, must not shut the door | None: a queue that no block wants would shut it for good. The median probe: half of a full block goes to light accounts, so the queue would feed itself. |
| A refusing node counts what it has just let in as many times as the load exceeds its own | All nodes fill the same room before they hear of each other | A random limit, which would undo the order by address and age. Not built. |

## In the model

`network_test.go` runs the real doors and [the real budget](one-budget.md) together. A block takes a fixed time and a time for each payment. Dead and late proposers are drawn by chance, at a fixed cost, and not by package `rounds`.

| The longest admitted wait, s | Twice the capacity: first 10 s, then | Ten times | Ten times, then, without the count of other nodes | A peak: steady, after a stall of 3 s |
|---|---|---|---|---|
| One fast node, 5,667 a second | 3.2, 3.0 | 3.2, 3.2 | 3.2 | 4.9, 6.6 |
| Four standard nodes, 1,520 | 3.7, 3.4 | 4.6, 3.8 | 4.7 | 5.4, 7.0 |
| Sixteen nodes, gossip of 0.5 s, a tenth dead, 2,353 | **6.4**, 4.3 | **13.4**, **6.0** | 9.3 | 7.6, 8.8 |

All commit their whole capacity, and refuse nothing in a peak, also after a restart or a handoff. With 15 other seeds, 2 of the last row's 60 runs had refusals in a peak.

Three wrong guesses showed there. The capacity was first the mean of all recent blocks, so the small block after a gap halved it. What a peak had excused was cut by the capacity of an untried chain, and was lost when the true one showed. And a mean of five blocks fell by a third after two late proposers, so it now sinks slowly until the node refuses.
Two more showed on real nodes. Two quick blocks set the capacity at 5,337 where it was 3,500, so it now takes a second of them. And a new validator took the overload that it had watched for its usual load, and excused 10,900 payments. What comes beyond a peak's rate now counts against the excuse.

## On real nodes

[B161](bug-B161-a-long-queue-for-small-blocks.md) has the figures for chains of small blocks, and [B196](bug-B196-reminders-doubled-the-queue.md) for a peak.

These are `overload.toml` on five cores, with one old and one new validator of **one** core each. Each is one run, and every audit passed. Builds shared the cores during the first five. The last four have other work on main too, and were given the capacity: 4,600 and 1,950.

| Node; times offered | Code | Committed | Admitted: median, slowest, s | Slowest refusal, s | Steal |
|---|---|---|---|---|---|
| Fast; 1.8 | f34227ae | 54% | 3.0, 13.1 | 7.1 | 0% |
| Fast; 1.9 | The budget alone | 77% | 3.4, 14.1 | 2.8 | 1% |
| Fast; 2 | And a first form of this door | 78% | 3.5, 9.6 | 2.8 | 2% |
| Standard; 2, with no handoff in it | f34227ae | 91% | 6.1, 14.6 | 0.6 | 2% |
| Standard; 2 | That first form | 82% | 3.7, 8.7 | 0.5 | 2% |
| Fast; 1.6 of 2 | 736cc515 | 62% | 2.4, **14.5** | 4.7 | 4% |
| Standard; 2 | 736cc515 | 75% | 3.4, **11.6** | 0.8 | 4% |
| Fast; 1.8 of 10 | 736cc515 | 50% | 3.0, **18.4** | 6.4 | 0% |
| Standard; 5.1 of 10. Seven packets were refunded. | 736cc515 | 69% | 5.2, **12.5** | 8.4 | 1% |

**The 5 s is missed in every run, and no gain is shown in the slowest wait.** The worst came as the joiner caught up and took over, when the rate fell to a third or a half. In the last 15 s of the two final fast runs the slowest waited 2.4 to 4.1 s, and in the standard run at twice the capacity 5.8 to 6.9. One earlier run was traced at the handoff, and the final ones were not.

`full-mempools.toml` on standard nodes, side by side with f34227ae, gave a slowest wait of 58.3 s against 60.9, and 19,032 refusals against 18,381.

## What stands in the way

- **The onset.** A quiet fast node takes 15,000 at once, which is 6.4 s on slow machines. At ten times the capacity, nodes also let in five seconds' work before gossip of 0.5 s shows it. No node can tell that from a burst of its own clients.
- **A capacity that falls.** The door cannot take back what it has let in, and a joiner or a handoff can halve the rate within a second.
- **A lasting load of up to 1.3 times the capacity** looks like a peak, so waits reach 10 s once before refusals begin.
- **CometBFT's mempool** does not know what peers hold, and the door no longer finds that out by timing. With half of the queue unseen, the model's wait is 4.5 s, where it was under 4.

## Filling a proposal from a full pool

[B180's fix](bug-B180-those-that-wait-hid-the-rest.md) lets a pass walk the whole pool. `BenchmarkAProposalFromAPoolOfUnpaid` has 100,000 payments of which none may go out of its turn, on busy cores. The first proposal takes 167 ms and asks for 95,000 balances, whose reads are not in that time. Each later one takes 19 ms and asks for 3,361. A pool of 90,000 that name no coins takes 13 ms. That was left: only a peer's flood makes such a pool, and each payment is asked about once.
