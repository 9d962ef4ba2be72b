# B53. A stock node that takes SDK 0.54 a block early refuses the upgrade's block (open)

**Found by** an internal review, as the rest of [B40](bug-B40-equal-powers-and-sdk-054.md), by reading.

**How it shows.** The node's binary is changed after the block before the upgrade's, and before the node has stored the upgrade's own. If equal powers signed the earlier one and split evenly, the node refuses the block from its peers, with `invalid block time`. The earlier binary fetches that block and stops, and the new one then goes on.

**Cause.** CometBFT 0.39.4 has only the older median.

**Not built.** No public interface reaches that check. To fetch the block before CometBFT starts would take a p2p client of our own, and a commit that a stalled chain could not serve by block sync.

**The marked test** is `TestAStockNodeThatUpgradesABlockEarlyTakesTheUpgradesBlock`, on SDK 0.54. It shows CometBFT's refusal, and starts no node.
