# T43. After `rollback`, the index kept a block's wrong execution

**How it showed.** Found by an internal tester of the operator's tools. A node executed a block wrongly, was mended, and ran `rollback`. A fast node's searches then missed that block's saved transactions, for good.
A standard node said that a failed payment had succeeded, and listed its events. It was the same when two validators had halted in disagreement, and nobody was refuted.

**Cause.** `rollback` does not touch an index. The fast one believed that it had the block. The kv one keeps a success against any later failure, and never deletes a key.

**Fix.** At every start, before any block is executed, each index on the disk is rolled back to the height of CometBFT's state. That is synced, and a start that is killed in it does it again. It is done for the other kind of node's index too, which could not tell later.
The kv index loses those blocks' keys. The fast one only posts them again, since it checks all that it finds against the blocks.

**Test.** `TestABlockThatIsExecutedAgainIsIndexedAgain` failed before, on both kinds. `TestAnIndexThatIsRolledBackIsAsItWas` holds our reading of the keys to what CometBFT writes. The tester's three runs now give the chain's answers.

**Cost.** We depend on the layout of CometBFT's keys. A fast node's index has one new key. If the results of a block that was rolled back are gone, as after two rollbacks with `discard_abci_responses`, that start reads the keys of every block's own events.
An index that went wrong under an earlier version is not mended: delete it.

**Later.** A start now [rebuilds such an index](bug-N9-wrong-data-of-the-first-release.md), as far as its blocks are held.
