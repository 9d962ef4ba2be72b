# V28. A standard node that lacked old blocks never said that a payment had failed for its fee

Found by an internal tester of the index and the mempools.

**How it showed.** On a chain that began at height 10, a payment failed in block 14 for its fee. A lookup said for good that its sequence had been used, and that it might have been saved earlier. Neither was so.

**Cause.** Only a fast node looked at the signers' sequences. A standard node took every such failure for a possible repeat if it had joined or pruned, and since [V22's fix](bug-V22-before-the-export.md) on any chain that began from an export.
And a node that carried its mempool over skipped blocks took that error from a server to mean that no block had had the payment, which it then offered again.

**Fix.** A standard node reads the sequences from its last state too. A node that asks its servers counts the block that this error names, since it is still given of an unordered transaction.

**Tests.** `TestAStandardNodeThatLacksOldBlocksSaysThatAPaymentFailedForItsFee` and `TestANodeThatSkippedBlocksAsksItsServersWhatTheyHad`, in `node`, failed before.

**Cost.** One read of the state for each signer, at a lookup of such a failure.
