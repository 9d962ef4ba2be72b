# T104. A repair deleted a long confirmed block from `tx_index.db`

Found by the internal test of the fixes of data, 9 January (data5/7).

**How it showed.** An adopted home went on for 26 blocks, and lost `state.db` and `index.db`. The repair deleted the payments of the former index's last block.

**Cause.** T97's fix knew that the node had gone on from that block only by a later one in `index.db`.

**Fix.** The node notes that in `tx_index.db` itself: as it indexes a later block, and at any start that finds one executed.

**Test.** `TestARepairKeepsTheLastBlockOfCometBFTsIndexIfTheNodeWentOn` failed before.

**Cost.** Two synced writes a run. A node that does not open that index, as with `indexer = "null"`, makes the note only at its next start, and until then bears T97's cost.
