# T31. On the chunked store, a query at a past height saw the latest time

Found by an internal tester of clients and connectors. The page on the store had admitted the cause.

**How it showed.** A light client's status at one fixed height was `Active`, and later `Expired`. A node on stock IAVL said `Active` throughout.

**Cause.** BaseApp looks up a past block's time only in the SDK's own multistore.

**Fix.** The node wraps every query service, for ABCI and for gRPC, and takes the time from the block's header in its block store or its archive. That needs two private fields of the SDK's router. The context of a block or a transaction is left alone.

**Test.** `TestAQueryAtAPastHeightOfTheChunkedStoreSeesThatBlocksTime` failed before.

**Cost.** Such a query reads a header.

**If the header is pruned,** and is not in the archive either, the first fix still gave the latest time. But x/staking writes each block's header into that block's state, so the node now reads the time there, and needs no new format.
Where `historical_entries` was 0 too, it refuses the query, since nothing tells whether a query reads the time. A raw query of a store is still answered.
`TestAQueryAtAPastHeightSeesItsTimeThoughTheHeaderIsPruned` and `TestAQueryAtAPastHeightIsRefusedIfNothingHasItsTime` failed before.
