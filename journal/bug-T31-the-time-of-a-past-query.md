# T31. On the chunked store, a query at a past height saw the latest time (open in part)

Found by an internal tester of clients and connectors. The page on the store had admitted the cause.

**How it showed.** A light client's status at one fixed height was `Active`, and later `Expired`. A node on stock IAVL said `Active` throughout.

**Cause.** BaseApp looks up a past block's time only in the SDK's own multistore.

**Fix.** The node wraps every query service, for ABCI and for gRPC, and takes the time from the block's header in its block store or its archive. That needs two private fields of the SDK's router. The context of a block or a transaction is left alone.

**Test.** `TestAQueryAtAPastHeightOfTheChunkedStoreSeesThatBlocksTime` failed before.

**Cost.** Such a query reads a header.

**Still open.** A node may keep a state whose header it has pruned, if its archive is off or the state is older than the archive. A query there still sees the latest time.
To refuse it would withhold states that the operator has asked to keep, and most queries do not read the time. The cure is to keep each version's time in the store, which changes its format, and was not tried.
`TestAQueryAtAPastHeightSeesItsTimeThoughTheHeaderIsPruned` is expected to fail.
