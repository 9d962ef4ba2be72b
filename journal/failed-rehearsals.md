# Five failures, and whose they were

*Commits after 1fe8df1 that this entry names [were lost](README.md#commits-that-were-lost), and cannot be checked out.*

Every scenario was run on machines of its own, with each kind of node. This entry follows up what failed or looked wrong.
Two causes were in the rehearsal, one was in the node, and two suspicions came to nothing.

## Retired nodes stopped at L+1

In `sleeping-couriers.toml`, and in seed 1000301, nodes of an earlier set stopped for good one block after a later handoff.
That looks like the hold at L. But they had block L+1, and their logs show only refused dials: a set had peers in the
one before it and the one after, and the one after had left.

| Option | |
|---|---|
| Excuse such nodes in the audit | It would excuse a node that is stuck, too. |
| Turn on peer exchange | Faults on the wire could no longer come between two nodes. |
| **Give each set peers in every other** | Chosen (2c406b7). It is what [the guide](../docs/guides/chain-team.md) tells operators to do. |

A fault that makes nearly all of the set in charge leave could still strand a retired node, which has only a few peers in it.

**Still open.** Seed 1000301 was then run twice more, on a very busy machine. No node was stranded in either, but the first failed the check on pruning.
A standard node that was joining stood still in block sync for 30 s, which is how long CometBFT waits before it asks for a block again. It then applied
two blocks a second on 0.6 of a core, while the chain made five, and never reached the tip. So its peers rightly kept blocks for it.
It had been told to lie by the time that it crawled, but not when it stopped. The second run, made to profile it, passed, so we do not know the cause.

Reading [`catchup`](../node/internal/catchup), which admits and dismisses block sync's peers, then showed two ways to lose a request for just those 30 s.
Each has a test that failed, and is mended. The log cannot tell which of them it was, if either, and neither explains the crawl.

- Block sync asks two peers for a block, and while it is busy it hears of only one that goes. If both were dismissed at once, it went on waiting for one whose answer
  `catchup` would drop. It is now told again in each round.
- `catchup` notes whose copy came first, so as to ask again if that peer goes. Two copies that came together could reach block sync in the other order. They now take turns.

A third way was read and not tried: a late block from a peer that was dismissed and then admitted again is taken for one that nobody asked for, which costs that connection.

## Standard nodes refused good payments

`rough.toml` counted 3,132. A smaller run's record shows code 32, "expected 82, got 83", with payment 82 accepted by the same node a few
milliseconds later. The load sent an account's next request 40 ms after the last, answered or not. That is meant for the fast mempool, which takes
any order. CometBFT's does not, in a stock node or in ours. Each refusal then had the wallet send all that it had pending again.

A wallet now waits for the answer, unless its node is fast (d59bdf7). What is offered, and when it falls due, is the same.
`demo.toml` on standard nodes, at 200 payments a second, then refused none of 14,866.

## Queries starved on a standard node

We took those refusals for the cause of the collapse on eight cores. That was wrong: without them it collapsed too.
The chain reached height 153 while the rehearsal still saw 123, and couriers and relayers timed out, so the plan made no progress.

Queries waited for their turn at the application in one room with all broadcasts. The RPC lets in two queries at a time,
so two were answered each time that the whole crowd of wallets had been served. A stock node does better: there they all wait at once.
Queries now have a room of their own (801292b). Behind 1,000 broadcasts, a query waited for 1,000 checks, and now waits for one.

That is all that we have shown. With `demo.toml` at 250 payments a second on four shared cores, the handoff happened both before and after,
and the slowest payment waited 60 s and 52 s: one run each, which tells them apart no better than noise would.
Eighteen standard nodes at 200 payments a second still want more than those eight cores: the one that we profiled used 0.75 of a core before the new set had started.

## What an equivocator costs

On a full machine `rough.toml` slowed once a validator equivocated, and one node reached 3.3 GB. We suspected the evidence pool. Neither reproduced on a small network.

| | A validator's cores, before | During | Rounds lost | Until it was out of the set |
|---|---|---|---|---|
| Five validators, 100 payments a second | 0.19 | 0.21 | 2, at 2.4 s each | About 9 s |
| Seven, at 200, all on four cores | 0.21 to 0.23 | 0.23 to 0.26 | 2, at 2.7 and 0.7 s | About 9 s |

Peers that get the rival proposal first wait out `timeout_propose`, as in stock CometBFT, so each of its turns loses a round. That goes on until the provider has
punished it and the update has come back, which takes longer where relayers are behind. A machine with no slack cannot make that time up. We did not confirm this on the full one.

Memory grew alike on every node, equivocator or not. At 300 payments a second the live heap gained 68 MB in 45 s, nearly all in the store's cache and the index's recent blocks.
Both are bounded, at 1.5 GB and 48 MB, and a node lets garbage grow to twice its live heap. That would account for 3.3 GB, but we have no profile of that node.

## Ten seconds for a set that was down for two

A whole set was killed for 2 s, at 1 s blocks. These are gaps between proposals, from one run each on a busy machine.

| | Some listed peers are away | All are there |
|---|---|---|
| 52c7aee | 9.4 s | 6.3 s |
| Now | 10.7 s | 8.0 s |
| 52c7aee, crashed in a commit | 8.6 s | 8.5 s |
| Now, likewise | 11.2 s, of which 3 s until the last had crashed | 5.6 s |

The runs differ more than the versions do. The time is the 2 s, the start, CometBFT's block sync, which looks once a second whether it may end, and the signing guard.
The guard listens for 1 s, or for 5 s if a listed peer is away, and before the plan every old node lists new ones that have not started. Those times are unchanged.
We left them so: the peer that is away may be the only one to have seen a signature that the node has lost.

## Seed 320 on four cores

Later, at 3e66156, `--random 320 --set chain.node=standard` failed 4.1 and 4.3 on a 4-core machine: a payment waited 64.8 s, and the disruption lasted 78 s.
At the second handoff the whole new set is killed for 20 s at L-1 and paused for 3 s at L, two old nodes are wiped, and one new node lies. **The failure is not mended.**

We suspected skipping ahead at a start, block sync's ceiling and feeder, the screen, the hold at L, the roll call, and timeouts that grow with each round. The logs show none of them at fault.
Times are from the start of the load.

| Seconds | What happened |
|---|---|
| 52 to 72 | The new set is dead. |
| 72 to 86 | It starts, takes block L, is paused, holds its roll call and decides L+1 in round 1. From L to L+1 takes 10.1 s, as in the runs that pass. |
| 86 to 115 | L+1 has 1,937 transactions, and the validators need 6 to 15 s to get through it. For the next, with 662, they need 8 to 11 s. |
| 115 to 155 | Fifteen blocks, 2.7 s apart, clear the rest. Wallets have sent 3,380 payments again, which is three times as many as in the runs that pass. |

So the time went into the backlog. The machine's median load was 99.5%, and blocks had slowed from 0.5 to 0.9 s before the kill. Each of the twelve nodes got 0.24 of a core, and
takes 0.30 to 0.36 where it can. In a profile of one as it recovers, a third is the SDK running transactions, and no code of ours stands out. These are one run each, on 32 busy cores.

| | Slowest payment | L to L+1 | A validator's cores | |
|---|---|---|---|---|
| 1fe8df1 | 35.1 s | 10.9 s | 0.36 | Passed |
| Before 78a26c9 | 34.4 s | 11.0 s | 0.36 | Passed |
| With it | 32.7 s | 9.6 s | 0.35 | Passed |
| With it, profiled | 33.1 s | 10.3 s | 0.30 | Passed |

We also pinned 1fe8df1 and the mended code to four of those cores each, which others were using too. In both, payments waited over a minute before the second handoff, so we stopped them, and they show nothing.

**One waste was ours to mend.** While their peers executed L+1, the two wiped nodes made 1,895 connections to them. A peer that is executing does not notice that a connection has closed,
so it refused each new one as a duplicate, after the handshake. CometBFT pauses only after a dial that fails, and this one had not.

| Option | |
|---|---|
| Leave all redialling to [`dial.Keep`](../node/internal/dial/dial.go) | Every lost connection would stay lost for up to a second. |
| Sleep as a peer is added or removed | It widens the race in which two nodes dial each other at once. |
| **Fail a dial that follows five others too quickly** | Chosen (78a26c9). CometBFT then pauses, and `dial.Keep` goes on about once a second. It is off with `filter_peers`, whose filter it would replace. |

In the test a peer that hangs up was dialled 426 to 655 times in 2 s, and is now dialled 17 times at most. With cores to spare the storm does not arise, so no rehearsal shows what that saves, and we do not expect it to be 18 s.

## Four more from small machines

These were reported from virtual machines, and their logs were lost. We ran each again, pinned to a few of 32 cores that other work shared. **None failed on as many of ours.** Two failed on fewer.

### Seed 308: a relay that no block would take

With standard nodes on 4 cores it failed 3.2 and 3.8, at only 20 payments a second. Two mends were made just after that run.

- ibc-go looks at a packet's deadline when a relay transaction is new, and not when it is checked again. So a node that proposes no blocks could hold for good one that every proposer refuses. The account's later transactions
  wait behind it, and other relayers' copies look redundant there. A standard node now checks as if new what blocks pass over (32d59e3).
- A stock node still does that, so a relayer tries another endpoint when one finds all its messages redundant (a5f133d).

We took both out again, and the test of each failed. The flaw fits the seed: the chain stands still for 14 s, some packets live for 15 s, and the public endpoint can be a retired node. But that it was the cause is our inference.
At b823727 the seed passed on 4 cores, with all 820 packets received. That is one run, and the flaw needs a packet to expire at just the wrong moment, so the pass shows little.

### Seed 324: too few cores, and queries go short first

With standard nodes on 4 cores a payment waited 158 s. Its third handoff has 19 nodes running at once. Each takes 0.17 of a core, and the other 20 processes take most of another, so it needs all four of our cores. **It is not mended.**

| At b823727 | Idle, once the third set has started | Slowest payment | Outcome |
|---|---|---|---|
| 4 cores | None | 24 s | Passed |
| 3 cores, at a load of over 120 | None | 49 s | **Failed** 3.8, for 493 packets |

On 3 cores the chain went on saving 45 payments a second, but for 150 s the public endpoint answered none of the rehearsal's queries within 5 s, and relayers' requests timed out. The [room of their own](#queries-starved-on-a-standard-node)
gives queries one place in the line, and each of 18 listed peers has one too. In a third run, also on 3 cores, the node changed every 15 s between that and letting one query at a time go past the line.

| Two stretches of 15 s each, at the worst of it | Queries answered | Wallets' broadcasts checked |
|---|---|---|
| In the line, as now | 263, 184 | 324, 216 |
| Past the line | 781, 560 | 171, 102 |

With time to spare it answered about 1,800. So going past the line triples the queries, still leaves them far short, and halves the broadcasts. That run failed 3.8 too, for 3 packets. We kept the line, since the reported failure was
a wait of payments. A relayer is better served by a node that takes no wallets' traffic.

### `no-refunds.toml` with standard nodes

On 8 cores a payment waited 77 s, and 9,341 packets were refunded. On 8 of ours it passed at b823727, with none of 14,475 refunded, and 2.4 s for the slowest payment. But those cores were about 92% busy: nine nodes take 0.52 each.
In a profile of one, a third is the SDK running transactions and another is the RPC, and no code of ours stands out.

On 5 cores, at e1c2917, it **failed** 3.8 and 6.9: 4,559 of 14,787 packets were refunded and 8 ordered channels closed, while no payment waited over 24 s. The cores were never idle under load, and both couriers' requests
to the chain timed out, as in seed 324. We take the report for the same on slower cores. **It is not mended.**

### A panic in a linked chain's node

In one run of `rough.toml` a stock node recovered from a nil pointer. **We have not explained it.** It did not recur in another run on 12 cores, which passed. That node is ibc-go's test application, with none of our code.
The [one earlier panic](backlogs.md#what-pipelining-brought-out) of such a node was in a simulation, but without the stack we cannot say that this was the same.

## Seed 2015, likewise

At afa3800 we ran seeds 2008 to 2053, each on a 4-core virtual machine of its own: 24 with fast nodes, 11 mixed and 11 standard. All passed but 2015, with standard nodes and three handoffs.
Its blocks went on and its queries starved, as in seed 324, and a payment had waited 78 s when we stopped it. **It is not mended.**

We feared that standard nodes had become dearer, so we ran it on this version and on 1fe8df1 side by side, each on four of our own cores. Both passed, with 23.6 and 23.4 s for the slowest payment, and a node took 0.20 and 0.21 of a core.
There are 14 nodes and 17 other processes, so we infer that the slower machine had too few cores. We did not measure that machine.

## Real settings

`demo.toml` with an epoch of 600 blocks, 5 s blocks, inflation, sentries and standard nodes passed: 5.06 s from L to L+1, and 5.85 s for the slowest payment.
Its drain lasts about seven minutes, until the provider's next epoch.
