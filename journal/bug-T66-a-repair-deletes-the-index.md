# T66. A repair of the state deletes the only index

Found by the internal test of the operator's tools, January 2027 (operator/3).

**How it showed.** One flipped bit in the state, and a node that had the only index of pruned blocks found none of their transactions. No copy was left in the home.

**Cause.** Both indexes were set aside with the state, and deleted with it once the node was ready.

**Fix.** The node never deletes an index (`datadir/indexes.go`). When it installs a fetched state it puts the sound ones back, and they answer as before, with a gap for the skipped blocks. That goes for a skip too. Any other goes to `data/kept/`: a damaged one, one from before a replay from genesis, and one in a home that has not followed this chain, whose transactions may be a former chain's. A damaged index on a mount point is moved into a folder within it.

**Tests.** `TestARepairDeletesNoIndex`. `TestADamagedIndexThatCannotBeSetAsideIsEmptied` required the deletion, and now requires the copy.

**Cost.** Disk: a damaged index stays until the operator deletes it, even where the node could rebuild all of it.

**The fix made a wrong answer.** The internal test of these fixes, 9 January, had a node execute its last block wrongly, and then repair itself (data2/5). The index came back with that block, which no header had confirmed, and served code 0 for a payment that had failed. The index now loses that one block whenever its hashes are not to be had. `TestTheLastBlockBeforeTheNodesOwnSkipStays` required the opposite, and gave way to `TestOnlyTheUnconfirmedBlockBeforeTheNodesOwnSkipGoes`.

**Still open.** Below the gap, transactions are found by their hash, but searches are refused (data2/3). The index knows only one span to be whole.
