# V17. The same bytes, sent again, got a final code though they were saved

**How it showed.** Found by an internal tester of clients and connectors, at 80a8359, on both kinds of node. A client that has had no answer is told to send the same bytes again. A node that had been restarted meanwhile said code 32, while its own `tx` gave the payment as saved.
And by gRPC or REST, bytes that were sent again while they waited got code 19, and were then saved. A wallet that is refused signs again, and pays twice.

**Cause.** A mempool remembers only what blocks have lately run, and nothing after a start. And the SDK makes codes of the errors `tx already exists in cache` and `mempool is full`, which CometBFT says even of a transaction that it holds.

**Fix.** Before it gives a code, a node looks the hash up in its index. If a block has run the transaction, it answers as if it remembered that. If the sequence is used and the index is behind, it waits up to 200 ms, and then says `catching up`.
A standard node also looks in its mempool before it says "full" or gives a code. By gRPC and REST, what waits or has run gets code 0; in `SYNC` mode a fast node still waits for the block.

**Tests.** `TestBytesThatWereSavedGetNoCodeWhenTheyAreSentAgain` on real nodes of both kinds, and `TestAFullMempoolSaysWhatItHoldsAlready`.

**Cost.** A reading of the index for each refusal. While an index is being rebuilt, a sequence that is too low gets `catching up`, with the usual words after it.

**What it left** was [V25](bug-V25-sent-again-to-a-joiner.md).
