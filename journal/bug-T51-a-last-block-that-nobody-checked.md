# T51. A wrong block's packet events outlived a skip

**How it showed.** Suspected by an internal review. A node executes a block wrongly, and stops or is cut off before the next header can [refute it](bug-J27-a-refuted-node.md). It comes back by fetching a state. Its archive then served that execution's packet events as the chain's.

**Cause.** The archive outlasts a repair. It dropped the events of a block that was refuted or [rolled back](bug-T45-what-outlived-a-rollback.md), and took the last one for true, though no header had vouched for it.

**Fix.** A node that starts on a state which it did not execute drops the events of its last block, and asks for them as a joiner does. The archive sees that by itself, so it holds however the state came.

The rest was found sound, by reading. The indexes and snapshots are set aside with the state. The shelf [checks its last results](bug-T7-wrong-results-on-the-shelf.md) against the next header, and changesets are applied only to a state that a header vouches for.

**Test.** `TestANodeThatFetchesAStateKeepsNoEventsOfItsLastBlock` failed before.

**Cost.** One reading of the archive's packets at such a start. That block's sound events are fetched again, and one that no peer or server has is lost, like those of the blocks that were skipped.
