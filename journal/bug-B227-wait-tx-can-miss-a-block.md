# B227. On a stock node, `wait-tx` can miss a transaction (open)

**Found by** a full run of the tests, in the guides' story for stock nodes.

**How it showed.** Three validators voted at once. One's `query wait-tx` timed out after 15 s. Its vote was in block 89 of the node's index, and the chain was then at 102.

**Cause,** by reading. The SDK's command subscribes, does not wait for the node to confirm that, and looks the transaction up once. CometBFT publishes a block before it has indexed it. A block that falls between the two is missed by both.

**Not fixed.** Both programs are unmodified. The guides' test now looks the transaction up once after such a timeout. So it still requires a block within the 15 s, and a code of 0.
