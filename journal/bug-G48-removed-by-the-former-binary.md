# G48. A whole set that removes the adoption's block with the former binary can stall

It was the limit of [G45's fix](bug-G45-a-block-signed-without-a-guard.md), and an internal review saw that it had no test.

**How it showed.** A sole validator that had never run a guard removed its last block, and started with one. No block came. Nothing was signed twice.

**Cause.** The key can sign no other block at that height, and no guard has kept this one.

**Fixed if the new binary removes the block.** [Its command](bug-G46-a-lost-folder-and-a-rollback.md) knew a key only by its sign state, which a remote signer does not leave. On a node whose remote signer has had no guard, it now keeps the block whoever signed it.
`TestAHardRollbackKeepsABlockThatARemoteSignerSignedWithoutAGuard` failed before.

**Fixed if the keys are on the nodes, and votes have no extensions.** The sign state has the precommit, and the block is taken from the consensus log. `TestABlockThatTheFormerBinaryRemovedIsCommittedAgain` failed before.

**Fixed otherwise, from the consensus log.** After the former binary's command, a remote signer's precommit is only there, and so is any vote's extension. This was first left out, since every adoption would search the log.
But the search stops at the first file that has the end of an earlier height, which is nearly always the newest, of 10 MB at most. And only a validator whose guard has never signed makes it.
If the log says that the undecided height has ended, the guard casts that height's precommits again, and the key's own votes at the next.
`TestABlockThatTheFormerBinaryRemovedIsCommittedAgainWithARemoteSigner` was marked as expected to fail, and passes. So does `TestABlockThatTheFormerBinaryRemovedIsCommittedAgainWithVoteExtensions`.
