# F15. A sequence was called wrong while its predecessor was still in the log

**Open, for a predecessor that is late from elsewhere.**

**How it showed.** After a restart, a successor got code 32 from the very node that had said yes to its predecessor.

**Cause.** Clients are let in while `data/pending-txs` is being read.

**Fix.** Until it has been read, a client that is ahead of its turn waits, and then gets `catching up`.

**Test.** `TestASequenceIsNotCalledWrongWhileItsPredecessorIsStillInTheLog`.

**Cost.** None was seen.

**Still open.** A predecessor that is held up elsewhere for longer than 2 s and a block cannot be told from one that was never sent. The refusal is final all the same, since the transaction is not kept.
The only cure is never to give that code, by which wallets and relayers learn their sequence. That was not tried. `TestASequenceIsNotCalledWrongWhileAnotherNodeHoldsItsPredecessor` is marked as expected to fail.
