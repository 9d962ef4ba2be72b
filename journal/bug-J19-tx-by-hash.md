# J19. The archive does not answer `tx`

**Still open.** `tx_search` names a packet's transaction from before the node joined, and `tx` says that its block is pruned.

**What was tried.** A table from hash to place, for proven transactions only, which `tx` turned to below the node's blocks. It passed the test, and caused [J21](bug-J21-half-of-the-events.md), which is worse. So it was taken back.

**Why it stays.** An answer by hash must have all of the transaction's events. No header covers events, so a joiner can prove only the packets', by their commitments.

**Test.** `TestTheTransactionOfAnArchivedPacketIsFoundByItsHash`, marked as known.
