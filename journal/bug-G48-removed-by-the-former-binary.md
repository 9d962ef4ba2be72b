# G48. A whole set that removes the adoption's block with the former binary can stall (open)

It was the limit of [G45's fix](bug-G45-a-block-signed-without-a-guard.md), and an internal review saw that it had no test. **Fixed in part.**

**How it showed.** A sole validator that had never run a guard removed its last block, and started with one. No block came. Nothing was signed twice.

**Cause.** The key can sign no other block at that height, and no guard has kept this one.

**Fixed if the new binary removes the block.** [Its command](bug-G46-a-lost-folder-and-a-rollback.md) knew a key only by its sign state, which a remote signer does not leave. On a node whose remote signer has had no guard, it now keeps the block whoever signed it.
`TestAHardRollbackKeepsABlockThatARemoteSignerSignedWithoutAGuard` failed before.

**Fixed if the keys are on the nodes, and votes have no extensions.** The sign state has the precommit, and the block is taken from the consensus log. `TestABlockThatTheFormerBinaryRemovedIsCommittedAgain` failed before.

**What is open.** After the former binary's command, a remote signer's precommit is only in the consensus log, and so, by reading, is any vote's extension. The set needs a node or a backup that has the block, as on any chain.
`TestABlockThatTheFormerBinaryRemovedIsCommittedAgainWithARemoteSigner` is marked as expected to fail. To take the votes from the log too would be safe, and was not built: nothing else shows that a block was removed, so every adoption would search that log.

To avoid it, start the new binary once before any rollback.
