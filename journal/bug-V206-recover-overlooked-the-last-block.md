# V206. `recover` overlooked a node's last block (fixed)

**How it showed.** [An internal review](internal-review-33.md) found it by reading, before any release had the command.

**Cause.** `changeover recover` took each node's last block from `/status`. Our nodes name there the last block whose results a quorum has signed, so in a stall that can be the one before their last.
It always is if the validators run stock nodes, and otherwise if the lost validators went between their precommits and those signatures.
The command then refused the right export, since no node seemed to have its block. And it passed an export that was one block short, so the restart would have reverted committed transactions.

**Fix.** It asks for `/header` with no height, which every kind of node answers with its last stored block.

**Test.** In `TestARecoveryThatCouldLoseABlockOrForkIsRefused`, every node's `/status` is now one block behind its `/header`. The test failed so before the fix.
