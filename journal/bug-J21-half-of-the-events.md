# J21. `tx` answered from the archive with only the packet events

**How it showed.** In a check from outside, a node that had joined gave a transfer's transaction by hash without its transfer and fee events, where other nodes gave them all.

**Cause.** The attempt at [J19](bug-J19-tx-by-hash.md). No release had it.

**Fix.** That was taken back, and such a node again says that the block is pruned.

**Test.** `TestATransactionThatIsFoundByItsHashHasAllItsEvents`. **Cost.** J19 stays open.
