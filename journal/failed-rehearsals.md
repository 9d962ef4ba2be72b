# Five failures, and whose they were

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

## Real settings

`demo.toml` with an epoch of 600 blocks, 5 s blocks, inflation, sentries and standard nodes passed: 5.06 s from L to L+1, and 5.85 s for the slowest payment.
Its drain lasts about seven minutes, until the provider's next epoch.
