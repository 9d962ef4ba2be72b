# F15. A sequence was called wrong while its predecessor was only late

**How it showed.** After a restart, a successor got code 32 from the very node that had its predecessor in `data/pending-txs`. So it did if the predecessor was held up at another node for more than 2 s and a block.

**Cause.** No node can tell late from never.

**Fix.** A sequence that is too high never gets a code. Its client waits as before, and then gets `catching up`, with the SDK's words about the expected sequence where it used to get the code. It is not kept. One that is too low still gets code 32.

Clients still learn their sequence. CosmJS reads it for each transaction. Our couriers read the words. Since [a yes means that the sequence is used](bug-F13-lying-peer.md), one that counts its yeses is never ahead of the chain, unless a standard node gave it one and lost the transaction.
By reading its source, Hermes 1.11 would then be stuck: it reads its sequence afresh on code 32, or on a simulation's mismatch, but passes over a simulation that says `expected 5, got 7`. So over gRPC a fast node says `expected 5, but got 7`. Hermes itself was not run in that state.

**Tests.** `TestASequenceIsNotCalledWrongWhileItsPredecessorIsStillInTheLog`, `TestASequenceIsNotCalledWrongWhileAnotherNodeHoldsItsPredecessor`, which failed before, and `TestASequenceThatIsTooHighGetsNoCodeAndClientsStillLearnTheirOwn` on a real node.

**Cost.** A client that heeds only the code, and is ahead of the chain, must be told its sequence by hand or by a restart.
