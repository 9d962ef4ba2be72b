# F15. A sequence was called wrong while its predecessor was still in the log

**How it showed.** After a restart, a successor got code 32 from the very node that had said yes to its predecessor.

**Cause.** Clients are let in while `data/pending-txs` is being read.

**Fix.** Until it has been read, a client that is ahead of its turn waits, and then gets `catching up`.

**Test.** `TestASequenceIsNotCalledWrongWhileItsPredecessorIsStillInTheLog`.

**Cost.** None was seen. A predecessor that is held up elsewhere for longer than 2 s and a block still cannot be told from one that was never sent. The refusal is final all the same, since the transaction is not kept.
