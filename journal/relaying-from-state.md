# A relayer that remembers nothing

## The problem

The courier and the rehearsal's relayers are killed, paused, started 5,000 blocks late and raced against one
another, on a chain that makes a block every 50 ms and prunes after 100. The Go relayer was not available to us,
and Hermes cannot be told to skip only, or to misbehave. So `relay/` is ours.

## What is pending comes from state

Relayers usually follow events, and sweep now and then for what they missed. That is two code paths, and the one
that matters after a fault is the one that runs least. We kept only the sweep. Each pass compares commitments with
receipts; events supply nothing but a packet's contents, and those are checked against the proven commitment. There
is no subscription to lose and no queue to save. This was decided by reasoning: an event follower was not built.

The price is a search for each packet. CometBFT's `kv` indexer scans every match of every condition.
`BenchmarkFindingAPacket`, with 5,000 packets on the channel (in-memory database, 32 cores at a load average of 77):

| Conditions | Time |
|---|---|
| sequence | 9.8 ms |
| sequence and channel | 22.0 ms |
| sequence, both channels and both ports | 65.0 ms |

We ask with two. The sequence alone is cheapest here, but on a chain with 40 channels it returns 40 whole
transactions. A result's other events are cached too, so one search finds a whole batch of acknowledgements.
**The second condition grows with the channel's history**, so a busy link will need something better; reading
`block_results` was set aside because it returns every payment's events to every relayer.

`BenchmarkClearingABacklog` settled 2,000 packets, acknowledgements included, at 76 a second on the same busy
machine, with 50 ms blocks. A direction sends one transaction of at most 100 messages at a time, so with 1 s blocks
that, and not the search, is the first limit.

## Proofs on a chain that prunes in five seconds

A pass plans at one height and proves at a newer one. Planning can be slow, since it searches; proving is one burst
of queries against a header just fetched. A proof stays good however long it then waits, because the client keeps the
header. Everything planned stays true at a later height or is seen to have been overtaken.

Reading the first version again showed a livelock: a slow bisection lay between choosing the tip and proving against
it, so every proof could fail and the path be thrown away, for ever. The path is now submitted alone in that case. It
was never seen to happen.

## The path

`FindPath` bisects for the farthest block that the client can reach, and repeats from there. From 5,030 blocks behind
a total swap it fetches at most 13 blocks and submits two headers, L and the tip (a test holds it to that). The
simulation of Hermes's midpoint rule in our research gave a median of 31 and 7. At 180 validators a header is some
44 KB, so the count of headers is what costs. A property test has CometBFT's own verifier accept every hop under
random churn.

## Ordered channels

A timeout closes an ordered channel, and a closed channel takes no acknowledgement. ibc-go will also time out packet 6
while packet 5 can still arrive. A relayer that sends whatever is valid can therefore strand packets that were
delivered. Ours times out only from the head of the queue, and only behind every acknowledgement owed. The rules are a
pure function, `plan`.

## Submitting

- A simulation runs on the mempool's state, where a rival's pending packets look free. So the gas limit is the
  estimate plus a third, plus 150,000 for each message. That margin is a guess, not a fit.
- A transaction that a rival made redundant is evicted without notice. Offering it again every 2 s reveals that, and
  also survives the death of the node that held it.
- A refusal names the message that failed. We drop that one and send the rest, so that one poisonous packet cannot
  block a channel.
- That was not enough for expiry. Logs of fault rehearsals showed batches refused several times running, each time for
  another packet that had expired on the way. In a test with a deadline every second, a packet with an hour to spare
  arrived only at the ninth attempt. Now one such refusal holds back all that expire within 10 s, and it arrives at the second.
- Heights are polled on `/header`. `/status` loads the validator set on every call.

## The transaction that no block would take

After a 90 s stall, one direction of a link stopped for good, with 393 packets pending at the end of the drain. The relayer's
transaction was neither refused nor in any of the next hundred blocks. We first blamed the stream of expiries above, but that
fails loudly. The record showed no later transaction of that relayer at all, and the gateway's log that an old node was taking them.

ibc-go checks a packet's deadline when a transaction first enters a mempool, and not when it is rechecked. So if the packet expires
between a node and its peers, they refuse the transaction and that node keeps it. A validator would propose it and be rid of it.
An old node after the handoff never proposes, and the account's next sequence there stays one ahead of the chain. No client can
get out of that through the same endpoint. The node now rechecks deliveries in full (now in `node/pool`). A test shows the stock
recheck passing an expired delivery; that this is what happened in the run is inferred, since its mempools were gone.

## Waking to 15,000 packets

In `larkspur-tenth` on 32 machines a relayer slept 400 blocks, and 450 packets then expired although it had worked for over
a minute. It learnt deadlines in sequence order, 200 searches a pass, and a stock indexer reads the channel's whole history
for each. Both directions waited for those searches, since each also looks for what to refund. That run's relayer logs were
not kept, so this comes from reproducing it on one machine.

With more than 200 sends unknown, it now asks for runs of 100 by range, 25 runs a pass. With more than a batch to do, an
unordered channel goes nearest deadline first. Packets about to expire go last, or they would fill every batch and have it
refused. Below those sizes nothing changed. The cache grew from 20,000 events to 60,000, of which a lane may seek a quarter.

One run each on a busy machine: one link, 175 packets a second, timeouts of 70 s to 4 min, asleep for 60 blocks.
The two changes were not measured apart.

| | First batch | A batch of up to 250, in the first minute | Failing check 3.8 | At the end of the drain |
|---|---|---|---|---|
| before | 6 s | every 3 to 8 s | 784 | 1,575 of 11,210 pending |
| after | 9 to 11 s | every 2 to 4 s | 0 | none of 11,132 pending, 49 refunded |

The next limit is one transaction at a time: about 100 messages a second each way.

## On a starved linked chain

A late relayer had failed 3.2 and 3.8 when its linked chain was short of CPU, and we had blamed its reading the whole backlog for every batch. **That was wrong.**
Keeping the backlog between batches (commit 29a8283, since removed) gained nothing. Profiles showed why: two-thirds of the relayer's
time went on JSON. CometBFT's client reads every event's attribute through protobuf's reflection, and reads an answer again at each level. A batch's events came back three times:
from its simulation, in its receipt, and when the other direction searched for its acknowledgements.

Now those answers go to the standard decoder, and a receipt supplies its own acknowledgements. The relayer's CPU in `BenchmarkClearingABacklog`, at 6,000 packets, fell from 40 s to 14.

One link of 8 validators, 135 packets a second with timeouts of 1 to 5 minutes, asleep for 96 blocks, about 13,000 packets. All 21 processes were held to three threads
of a busy machine, whose load differed from run to run. Only the last two ran side by side.

| | First batch | Messages a second, each way | Failing 3.8 | Neither received nor refunded at the end |
|---|---|---|---|---|
| Before | 25 s | 36 | 3,587 | 5,218 |
| The backlog kept | 23 s | 39 | 2,676 | 3,781 |
| That, and plain decoding | 9 s, 10 s | 59, 59 | 0, 0 | 722, 752 |
| **Plain decoding alone** | 11 s | 64 | 0 | 794 |

**Every one of those runs still failed 3.2**: clearing that backlog within the drain takes about 95 messages a second. What is left is the linked chain's own work, since
each of its validators checks and executes every batch.
With the whole machine to run on, the same scenario passed: 153 messages a second each way, and all cleared 77 s after waking.

The searches by range, and the one transaction at a time, have [since been replaced](backlogs.md).
