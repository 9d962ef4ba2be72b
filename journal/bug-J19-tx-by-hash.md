# J19. The archive does not answer `tx` (open, and no fix is possible) (open)

**How it shows.** `tx_search` names a packet's transaction from before the node joined, and `tx` says that its block is pruned.

**Which promise.** None of the numbered ones. The answer is true, says which blocks were searched, and never says that the transaction did not happen. The archive promises packets' events, and a stock node that joined has no such transaction either.
It fails a relayer that can ask only by hash.

**What was tried.** A table from hash to place, for proven transactions only. It passed the test, and caused [J21](bug-J21-half-of-the-events.md): an answer with some of the events, which nothing marks as partial. So it was taken back.

**Why no fix is possible.** An answer by hash must have all of the transaction's events.

1. A header covers a result's code, data and gas, and not its events. State covers only what was written.
2. So take two applications that differ only in one event that a transaction emits. They make the same blocks, the same signatures and the same states. All that a joiner can verify is the same for both.
3. A peer of the one can therefore give exactly what an honest peer of the other gives. Whatever events the joiner answers with, they are wrong for one of the two, unless it works them out itself.
4. To do so it must execute the block, with the program and the state of that height. It has no state from before it joined, and where its peers prune, nobody has.

That leaves a peer's word, which is a wrong answer if it lies, or "pruned".

**A node that executed the block** is not affected if it is a standard one, whose index is never pruned. A fast node's index is pruned with its blocks, as its page says, and it then gives the same true answer.
Its archive could keep every event of every relayer's transaction for the whole window. That was not done: it would help no joiner, and those transactions are already [the archive's largest cost](archive-trust.md).

**Test.** `TestTheTransactionOfAnArchivedPacketIsFoundByItsHash`, marked as known.
