# S11. A query went through a whole store after its client had gone

**Found** by listing every way into the node, with [S10](bug-S10-grpc-and-rest-had-no-total.md), January 2027.

**Cause.** A list's query with no limit counts every item, and BaseApp drops the caller's context. On a standard node an `abci_query` does that under the lock that blocks need. It would also have kept a stop waiting until that gave up.

**Fix.** The query's gas meter ends it (`api/longqueries.go`) once the client has gone, after a minute, or after 5 s under that lock. It fails even if the module recovers from the panic. Long queries by gRPC take turns. The node's own queries have no limit.

**Test.** `TestAQueryEndsWhenItsClientHasGoneOrItHasRunTooLong`, which fails without the meter.

**Cost.** On a large state, a list's query needs a `pagination.limit`.

**Later.** A standard node's `abci_query` still held that lock, so each could delay a block by 5 s. A service's query now runs beside blocks, as it does by gRPC. `TestAStandardNodeCommitsBlocksDuringAModulesQuery` failed before.

**Left open.** A simulation keeps the lock, since without it one [reads parts of two states](bug-V122-a-simulation-across-a-block.md). A simulation and a contract's query have their own gas meters, so this does not end them. A module's query with no pages is bounded in memory only by `query-gas-limit`.

**The marked test** is `TestAStandardNodeCommitsBlocksDuringAnABCIQuery`.
