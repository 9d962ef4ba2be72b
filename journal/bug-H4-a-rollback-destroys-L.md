# H4. One rollback by the new set destroys L

Found by the internal test of restores, 9 January (restores/6).

**How it showed.** The old set had gone, and each new validator ran `rollback --hard` at L. The chain never resumed. A block later the same steps do no harm.

**Cause.** A rollback keeps a copy only of a block that the node's own key signed, and no new validator signed L.

**Fix.** `rollback --hard` writes a block after which the set changes, with its commit, to the file in which the hold keeps a last block. A start takes that up, now also on a validator that has a third of the next set, and so holds nothing.

**Tests.** `TestAHardRollbackOfTheOldSetsLastBlockDoesNotEndTheChain`.

**Cost.** One file. A second rollback by every node still removes the block below, as at any height.
