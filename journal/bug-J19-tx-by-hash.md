# J19. The archive did not answer `tx`

**How it showed.** `tx_search` named a packet's transaction from before the node joined, and `tx` did not find it.

**Fix.** The archive has a table from hash to place, for proven transactions only. `tx` turns to it below the node's blocks, and shows the packet events alone.

**Test.** `TestTheTransactionOfAnArchivedPacketIsFoundByItsHash`.

**Cost.** 45 bytes for each such transaction. Those that an earlier version archived are not in the table.
