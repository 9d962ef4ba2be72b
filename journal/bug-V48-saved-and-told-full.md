# V48. Bytes that had been saved were told that the mempool is full

Found by an internal review.

**How it showed.** A payment was saved, and sent again by the RPC while the mempool was full. It got `mempool is full`, of which the SDK's client makes code 20, so a wallet might sign again.
A fast node did so once it had forgotten the block. A standard node did so at once, since CometBFT asks its cache only if there is room.

**Cause.** [V17](bug-V17-sent-again.md)'s fix looked for it only in the mempool, but for gRPC and REST.

**Fix.** That refusal is looked into as a code is, like [one for size](bug-V44-saved-and-called-too-large.md). So are those of the rest of a batch.

**What failed on the way.** An internal tester cut off a standard node whose mempool was full, and it still gave code 20 for a payment that the others had saved: it looked into the refusal on its old state.
Now a node whose next block is overdue says `catching up` in place of a refusal for room or size, as it does in place of a code. `TestANodeThatIsCutOffDoesNotSayThatItsMempoolIsFull` failed before. In a stall, a client no longer reads `mempool is full`.

**Test.** `TestBytesThatWereSavedAreNotToldThatTheMempoolIsFull` failed before, on both kinds.

**Limit.** A full node still says so of bytes that wait in another's mempool, and a node that is cut off does until its block is late. That is [V34](bug-V34-refused-and-held-elsewhere.md).

**Cost.** Each such refusal now takes a turn, a reading of the index and one of the account: a batch of 100 is refused in 9 ms. Under a flood of refusals it may be `catching up` instead.
