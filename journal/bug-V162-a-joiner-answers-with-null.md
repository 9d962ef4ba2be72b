# V162. A joiner with no block answers with null (open)

**Found by** the internal test of clients' records, 9 January (record6/2).

**How it shows.** For about a second after a node has fetched its state, `block`, `header` and `commit` succeed with null. Four other routes give errors that lack `catching up`.

**Cause.** The full routes open while the block store is empty, and CometBFT's handlers take 0 for the latest height.

**No fix was finished,** for lack of time. Those routes should refuse with `ErrCatchingUp` until a block is stored.

**Test.** `TestANodeWithNoBlockRefusesToNameTheLatest` is marked.
