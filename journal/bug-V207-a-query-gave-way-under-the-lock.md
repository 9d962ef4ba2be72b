# V207. A standard node's query waited for a turn while it held the application's lock (fixed)

**How it showed.** [An internal review](internal-review-33.md) found it by reading, before any release had [those turns](blocks-come-first.md).

**Cause.** A long query asks for a new turn every 5 ms. On a standard node, an ABCI query holds the lock that blocks and checks need, and it asked all the same.
So every other client's query, and every joiner's chunk, could go ahead of a block that was waiting for that lock. Only the query's own limit of 5 s bounded that.

**Fix.** Such a query waits for its first turn, before it takes the lock, and for no other.

**Test.** `TestAQueryThatHoldsUpBlocksWaitsForNoTurn` failed before the fix. The cost on a network was not measured.
