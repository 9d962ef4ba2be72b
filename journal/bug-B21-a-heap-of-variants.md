# B21. One double-sign gave any number of pieces of evidence

**Found by** an internal review, January 2027.

**How it showed.** No signature covers a vote's `validator_index`. A stranger sent 20,000 variants of one piece to a full node, once each. Blocks of 2,702 pieces took 16 to 42 s, and then none came for 75 s. Stock nodes made no block for two minutes.

**Cause.** Nothing bounded the pieces for one offence. We synced once for each. CometBFT's listing of pending pieces is quadratic, and the module tried to punish each.

**Fix, on our nodes.** An offence is a key, a height and a kind. The node keeps and passes on one piece for each, none for one that a block has had, and four at a time against one key, since its holder can sign for every height. It drops its piece when a variant or a report of that offence is committed. Variants are dropped before they are verified or logged. A block costs one sync, and a start reads each block of evidence once, and weeds out a heap that an earlier binary left. In the review's script, blocks now keep their pace of 1 to 2 s.

The node still votes for a block with variants. A stock proposer cannot leave them out, so to refuse them would silence it until they expired.

**Fix, on stock nodes.** An application cannot remove anything from CometBFT's pool. It has two levers.

| Lever | Outcome |
|---|---|
| Reject proposals with repeats | Every proposer that holds a variant proposes it for ever, so the chain stalls |
| Lower `evidence.max_bytes` to zero, or for ever longer spans | The total is bounded, but the heap stays in every pool and is gossiped until it expires. Proposers take the oldest first, so no later evidence gets a block. |
| Lower it to 64 kB while repeats come | Kept. A block has some 170 pieces at most, and the heap drains. |

So on stock nodes the bound is for each block, and not for each offence: a stranger who goes on sending costs the chain 64 kB a block. The module also punishes an offence once in a block, however many pieces tell of it. Newer evidence need not wait behind the heap, since [it can come as a transaction](evidence-without-history.md).

With that, the review's script on five stock nodes that shared four busy cores made 75 blocks in 170 s. Most took under 2 s, and the slowest 14 s.

**Cost.** Our node forgets committed offences at a restart, which can let one more piece in. `broadcast_evidence` succeeds for a variant that it drops.

**Tests.** `TestOneOffenceGivesOnePiece`, `TestAPieceIsDroppedOnceItsOffenceIsPunishedOtherwise`, `TestAKeyHasFewOffencesPendingAtATime` and `TestAFullBlockOfEvidenceCostsOneSyncAndOneRead` in the node, and `TestRepeatedEvidenceNarrowsBlocksForAWhile` in the module.
