# V161. A restarted node's `txpool` is empty

Found by the internal test of transactions, 9 January 2027 (txs5/4).

**How it showed.** A transaction had a hash, and its node was restarted. For two blocks `txpool_status` said 0, and `txpool_inspect` was empty. Nothing was lost.

**Cause.** V105's `awaitStart` guards only the `eth` namespace.

**Fix.** `examples/evm/txpool.go` stands before the namespace's four methods, and calls `awaitStart`.

**Test.** `TestARestartedNodeDoesNotSayThatItsPoolIsEmpty`.

**Cost.** After a start they wait up to 15 s, and then say `catching up`.
