# B29. Evidence in an upgrade's block silences a mixed chain's stock proposers

**Open.** An internal review found it in January 2027.

**What happens.** A piece of evidence is in the block at which the chain upgrades, and our nodes have over a third of the power. Afterwards no stock validator's proposal is committed: 7 blocks in 30 s, all by our one validator. By reading, that lasts until the evidence expires. Anyone who has seen a double vote can aim a variant at that block.

**Cause.** Every node replays that block as it starts, and CometBFT does not tell its pool. So the piece stays pending on every stock node at once, and each proposes it again. A chain of stock nodes commits it twice. Ours know that it is committed, and [do not prevote for a repeat](bug-B20-evidence-committed-twice.md).

**Weighed.**

- Prevoting for the repeat gives the chain a block that a stock node refuses for good unless it replayed the first. That includes every stock node that syncs those blocks later. Slower blocks are the lesser harm.
- An `evidence.max_bytes` of zero for the upgrade's block covers neither the upgrade from 0.4.0 nor a `halt-height`. It also leaves it to the next binary to put the limit back, so an upgrade that drops the module would end all evidence.

**No way out is known.** Restarting the stock nodes does not help. Nor did deleting their `data/evidence.db`, one at a time or all together, in one run each. We did not find how the piece came back.

**Test.** `TestAStockProposerIsHeardAfterAReplayedBlockWithEvidence`, marked as expected to fail.
