# V44. Bytes that had been saved were called too large once the limit had fallen

Found by an internal tester of the core, by reading.

**How it showed.** The largest transaction that a node takes falls when the set grows, or `max_bytes` or `max_tx_bytes` is lowered. One that had been saved before that, and was sent again by the RPC, got `Tx too large` from both kinds of node.
The SDK's client makes code 21 of that, and a wallet might pay again in parts. gRPC and REST were right, since they look every error up in the index.

**Cause.** Only the application's refusals were looked into. The fast pool also tested the size before it asked whether it knew the transaction.

**Fix.** A refusal for size is looked into as a code is, by the same function and in the same turns. The fast pool asks first what it knows.

**Tests.** `TestBytesThatWereSavedAreNotCalledTooLargeOnceTheLimitHasFallen`, on both kinds, and `TestWhatWaitsOrWasSavedIsKnownThoughTheSetHasLeftNoRoomForIt` failed before.

**Cost.** A transaction that is too large is now hashed and decoded. Under a flood of refusals it may get `catching up`, as any other may.

**What would not do.** The change of order alone, since a pool remembers only recent blocks, and none after a start.
