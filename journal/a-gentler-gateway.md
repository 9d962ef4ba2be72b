# A gentler gateway, and more lanes

**The problem.** In the varied run of `small-machines.toml` the slowest payment waited 627 s, and the record has 3,385,038 attempts that failed with the lab's own error, against about 49,000 answers of "no room".
The gateway ends a node's service when a probe is a second late. That closed the wallets' connections to it, and each wallet began again from its oldest payment. The report showed none of this, so nobody could say how much of the wait was the nodes'.

In `larkspur-peak.toml`, wallets entered through 13 of 180 nodes after the switch. Each of 16 lanes was tied to a sixteenth of the 260 nodes, and those of the old set's ranges stayed empty for good.

## Ejection

`gateway.eject = "close"` is as before, and stays the default: real balancers and wallets do the same, and a node must bear it. With `"drain"`:

- An ejected node gets no new broadcast. Those that still wait for a connection fail at once, and those that it has may be answered for 30 s.
- A wallet on nodes that take any order moves its next payments elsewhere, and sends again only those that failed or were refused.
- Reads and subscriptions end with the node's service, as before. They can be repeated at no risk, and the reader of blocks dates every wait, so it must not stay with a node that is late.
- A wallet still sends everything again if another node gets its overdue payment into a block and the rest do not follow. That is how it escapes a node that was cut off with its requests. On nodes that need order it still starts from its oldest, since they would refuse anything else.

| Also weighed | Why not |
|---|---|
| Eject later, after 5 or 10 s | It moves the cliff, and keeps new requests going to a node that is behind. |
| Drain until the request's own timeout, of two minutes | A wallet that needs order would wait that long for a node that is cut off. |
| A list of failed payments in each wallet | It would need its own pacing. Going back to the oldest, and passing over what is in hand, keeps the one that there is. |

## Lanes

The default is a third of the nodes, and at least 16. So runs of up to 16 nodes are as before, and those of up to 50 have as many lanes as before. A lane whose range has served and then failed throughout takes any node that has none.
Of 260 nodes, 86 are in service after the switch, by `TestLanesWaitForASetThatJoinsAndLeaveOneThatHasGone`. Sets of over nine are shuffled, so which those are does not depend on power, and wallets take them in turn.
The wallets' scout now goes faster with the number of nodes: it visited 20 a second, and forgets a node after one.

| Also weighed | Why not |
|---|---|
| Probe every node | Five probes and a commit of 180 signatures a second, for each of 260, is a core or two of the lab's own. |
| No ranges: any lane takes any live node | The old set would hold every lane until it left, and the gateway would have no node just after the switch. |
| Lanes borrow from the start, and go home when their range wakes | Each homecoming would eject a healthy node. |

In a set of up to nine the gateway's primary, which serves relayers and the reader of blocks, is still the largest validator. That is left, so that small scenarios stay comparable.

## The report

`gateway` names the setting, and counts ejections, resent attempts, and the nodes that took first attempts, with the busiest one's share. Whatever `"drain"` gains is no gain of the node's.
