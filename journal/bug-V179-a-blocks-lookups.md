# V179. A large block's lookups starved the node

**Found by** [the check of promises](internal-review-30.md), 10 January. 0.3.0 has it too.

**How it showed.** After a flood of one-core nodes had ended, the chain stalled for 54 s, and 658 payments waited over 60 s. Three nodes each had about a thousand lookups under way.

**Cause.** Code 0 comes to all of a block's wallets at once, and each then looks its transaction up. For a proof, CometBFT reads and decodes the block, which hashes it, and builds the proofs of all its transactions. The SDK's `GetTx` asks for that proof, drops it, and reads the block again for its time.
So a block of n transactions cost n².

**Fix.** The routes keep the large blocks that were last asked for, up to 16 MB of them, each with its proofs. Concurrent calls share one reading. The store is still asked for the block's header each time, so a pruned block is not served.

| 1,000 lookups at once, on one core; one run each | The block's transactions | Answered in 30 s | Blocks in 32 s, of about 35 |
|---|---|---|---|
| 0.3.0 | 5,975 | | 10 |
| Before | 12,935 | 31 | 4 |
| After | 5,604 | 1,000, within 0.1 s | 39 |

**Also weighed.** To give the SDK no proof and only a header would leave `tx` with `prove` as it was, and the SDK calls the node with no context by which to tell `GetTx` from other callers.

**Left.** `tx_search` with `prove` shares the reading, but still builds each proof anew. Lookups that are spread over more than 16 MB of blocks gain nothing.

**Tests.** `TestTheLookupsOfALargeBlockShareOneReadingOfIt` and `TestLargeBlocksAreKeptWithinABoundAndOnlyWhileTheStoreHasThem`.
