# V161. A restarted node's `txpool` is empty (open)

Found by the internal test of transactions, 9 January 2027 (txs5/4).

**How it showed.** A transaction had a hash, and its node was restarted. For two blocks `txpool_status` said 0, and `txpool_inspect` was empty. Nothing was lost.

**Cause.** V105's `awaitStart` guards only the `eth` namespace.

**Open.** No fix was tried, for lack of time. `txpool` could be wrapped as `eth` is.

**Test.** `TestARestartedNodeDoesNotSayThatItsPoolIsEmpty`, marked as expected to fail. `make evm-test` runs it.
