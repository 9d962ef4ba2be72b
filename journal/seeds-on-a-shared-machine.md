# Fresh seeds on a shared machine

**The aim** is 500 fresh random seeds, across standard, fast and mixed networks and both applications. These were run on one 32-core machine, several at a time, while the code was still being mended.
Half are above 1,000,000, and so draw real settings, sentries, strangers and CosmWasm.

| Code | Seeds | Standard | Mixed | Fast |
|---|---|---|---|---|
| b602984 and 93ef9cc | From 4001 and 5101, and the same above 1,000,000 | 39 of 42 | 40 of 41 | 35 of 35 |
| efe86cc to 137d21c, after [the twelfth review's](internal-review-12.md) first mends | 6101 to 6127 and 6201 to 6225, and 25 of each above 1,000,000 | 50 of 52 | 50 of 50 | None run |

That is 214 passes in 220 seeds, of which 43 had CosmWasm. No second run of a seed is counted. The six that failed are below.

## Seed 1006107: a block that was never indexed

It failed 3.2 and 3.8 at efe86cc: 14 packets were never settled. The linked chain's only node had been killed just after it committed block 67. A stock node indexes a block after that, and does not make up for it when it starts again.
So no search could find that block's packets or acknowledgements, ever, and state holds only their hashes. Our own nodes mend their index, but a counterparty's is not ours to mend.

| Option | Verdict |
|---|---|
| Ask another endpoint | Relayers already do. A chain may have only one that the operator knows. |
| Read the blocks between the neighbouring sequences | Not built. Acknowledgements come in no order, and the gap may be days long. |
| **Find the height at which the commitment entered the state, and read that block's results** | Built, in [`origin.go`](../internal/ibcclient/origin.go). It takes about twice as many queries as the block's age has bits. |

It is tried once the index has missed four times, and once a second at most for each chain. Its test hides every packet from both chains' indexes, and without the mend had settled none after 100 s.
The seed passed afterwards, but the kill must fall in just that moment, so that shows little.

An internal review found that an endpoint which claimed a height over 2⁶² made the search go round for ever. The step no longer overflows, and the search has 10 s.
It also found that thousands of packets whose blocks are pruned can keep a recoverable one from its turn. **That is not mended**, and nor is a block whose state has been pruned, or a height with none of its results kept.

## Five that were short of cores

We ran six networks at once on 20 to 24 cores, beside builds and other rehearsals, and the load average was 200 to 360. **These five failed, and nothing was changed for them.**

| Seed | Nodes | Then | Once more at 137d21c, with eight cores set aside for it |
|---|---|---|---|
| 1004115 | Standard | 3.8, and a payment waited 54 s | Passed: 15.4 s |
| 1005212 | Mixed | 3.8, 4.1 and 4.3: 66 s | Passed: 20.3 s |
| 5113 | Standard | Not over within its limit: 341 s | Passed: 1.9 s |
| 6101 | Standard | 2.9, 3.8 and 4.1: 199 s | Passed: 3.5 s |
| 1005112 | Standard | A payment waited 410 s | Passed: 6.7 s |

The second runs were to test that explanation, and do not undo the failures.

A standard node takes about 0.3 of a core at 80 payments a second, so a seed with 19 of them needs seven cores, and had about three. We held 6101 to three cores and took profiles as it fell behind.
Its nodes got 0.15 of a core each, and spent it on checking, executing and indexing transactions, with no code of ours standing out. That is [seed 324's failure](failed-rehearsals.md#seed-324-too-few-cores-and-queries-go-short-first) again.
We had guessed that the line in which a standard node admits transactions lost its time in handing on turns, and the profiles gave that no support.

In 1005212 there was a second cause. At L+1 the fast nodes gave a new proposer 0.5 s, as they do until they have heard from it, and its block came just after. The standard nodes and an equivocator had prevoted for it, and locked.
It then took five more rounds, and 23 s, to bring them together. So in a mixed network, a late first proposer and an equivocator together cost more than either.

From then on a seed started only when there were cores for it, reckoned from its nodes and its rate. None failed for want of them after that.

## The panic in a linked chain

Seed 1005212 also caught [the panic that we could not explain](failed-rehearsals.md#a-panic-in-a-linked-chains-node), with its stack. It is in a relayer's simulation on a stock node, and never in a block.
The SDK's `SetAccount` panics as the transfer module makes an account for a recipient. ibc-go then emits its event from a deferred call, with no acknowledgement yet, and that nil pointer hides the first panic.
We infer that the simulation drew an account number which a block had just used. The node recovers, and the relayer tries again.
