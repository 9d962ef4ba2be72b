# One rehearsal on many machines

**Problem.** The same line runs on up to 1,000 machines, which may exchange data but not commands, start tens of seconds
apart, and vanish. On the ones at hand a small message and its reply cost 0.3 ms of CPU, and a gigabyte 5 s at each end.
The rehearsal was one process that started everything, proxied every connection and polled every node.

**Who decides.** Only the last was built.

| Option | Against it |
|---|---|
| Every host infers every stage from the chains | 1,000 pollers on 42 chains; and "the load has ended" is on no chain |
| The first host tells the others what to start and kill | A server that runs what it is sent, which the contract forbids |
| The first host states facts; each host maps them to its own share | The first host is a single point of failure. It holds the record, so it is one anyway. |

A fact is a key and a value, and the first value stated stands. Hosts wait for the few keys they need, on one HTTP/2
connection each. One machine is the first host of a list of one, and talks to itself the same way: the demo took 1:42 to
the end of its drain on one host and on four.

**Faults.** The first idea was that each host could pick victims alone, from the seed. It can't: `new:10%` is a subset sum
over powers that churn, and two hosts a block apart would together strike more than was asked. So whoever first sees a
trigger states the group's powers, and everybody draws from those. That also makes a fault due everywhere when the
first node anywhere commits the height, for one round trip to the first host. Triggers by the clock are left to the
first host, because a host whose only node is dead would offer stale powers.

**The record** is copied to the first host as it grows, with each pulse, and a stage counts as reached only after
everything written before it has arrived. Load clients, gateways and observers are kept off validators' machines, so such a
machine holds only its own usage samples and survey answers. A silent one is entered as a `kill` that nobody planned, which
the audit already knows how to judge. It is dated by its last pulse, so it is excused up to a second early.

**Peers: a wrong guess.** Three random rings give six peers and the narrowest graph. An existing test, which removes the largest third of
180, then found 2 of the other 120 cut off: a node loses all six with a chance of 1 in 729, and there are many nodes. Faults take
ranges of ranks, so the first ring is now in order of rank. Any two of 260 nodes are at most 6 hops apart. Random losses of
a third by count will still strand a node now and then, until one of its peers returns.

**What grew with the square.** These figures are worked out for 80 and 180 validators, not measured.

| Was | Would have cost | Now |
|---|---|---|
| A proxy on every connection | Every byte of gossip copied twice more | Only where a `partition`, `slow` or `throttle` may strike |
| A gateway probes every node five times a second | 1,300 requests a second, for each gateway | 16 lanes, each staying with a node while it is fit |
| One gateway, so one primary node, for all clients | 1,000 watchers, 60 relayers and all the load on one validator | One for each load client, 8 relayers or 50 watchers, with its own primary |
| Every node's newest commit, each second | 5 MB of record a second | 25 a second in all, in turn |
| Votes from 24 nodes | 8,600 messages a second | From 4, in a network that large |
| One process surveys all nodes | 2 GB of JSON | Each host asks its own |

The last but one weakens check 1.10 at full size: a second vote is seen only if it reaches one of four nodes first, or a commit, or evidence.
[That has since been mended](before-full-size.md).

**A block's results.** CometBFT spells each transaction's result through protobuf's reflection. For 1,500 payments
(4.7 MB) that took the node 508 ms for each client that asked, and a wait ends only when the client has read it. The same bytes
from plain structs take 58 ms, and reading them 156 ms in place of 712 (`go test -bench . ./internal/results`, one run on a busy machine).

**Genesis at different speeds.** Building 30 GB takes minutes, and twice as long on one machine as on another. The quickest
two-thirds would start alone and prune what the rest need, so each node is frozen once it has its state, until all have.
This was foreseen, not seen.

**Gateways found the same node.** On 7 validators, three of the first four gateways looked at took `old1` for their primary,
because it was the first to be fit, and a primary is kept. For the first five seconds each may now return to its own choice.
