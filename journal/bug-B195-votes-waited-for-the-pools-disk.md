# B195. A peer's votes could wait for the pool's disk

**Found by** an internal review of 0.4.0, by reading. It was not seen on real nodes.

**Cause.** The pool reads the state under its lock: to park a transaction, to file one just after a block, and for each balance as it fills a proposal. Gossip took that lock to look a transaction up, while it held its own. A peer's votes arrive on the goroutine that takes both.

**Fix.** What gossip reads has a lock of its own, under which nothing waits. To move each read out of the pool's lock would not have served, since a proposal learns which balances it needs as it goes.

**Cost.** One more uncontended lock as a transaction enters and leaves.

**Test.** `TestGossipGoesOnWhileThePoolWaitsForTheDisk` failed before.
