# V162. A joiner with no block answered with null

**Found by** the internal test of clients' records, 9 January (record6/2).

**How it showed.** For about a second after a node had fetched its state, `block`, `header` and `commit` succeeded with null. Four other routes gave errors that lacked `catching up`.

**Cause.** The full routes open while the block store is empty, and CometBFT's handlers take 0 for the latest height.

**Fix.** Until a block is stored, those seven routes refuse with `catching up` if no height is named. Whoever serves one builds it with `rpc/latest.go`.
At genesis `validators` and `consensus_params` still answer, as an unmodified node's do, since they are then of the first block.

**Tests.** `TestANodeWithNoBlockRefusesToNameTheLatest` was marked. `TestAJoinerRefusesToNameTheLatestBlockUntilItHasOne` asks a real joiner by all seven. Both failed before.

**Cost.** Before a chain's first block, too, `block`, `header` and `commit` give that error where an unmodified node gives null.
