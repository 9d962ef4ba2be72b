# Three ways in which a stock node loses a good transaction

*This is of CometBFT's mempool. A fast node has [the pool](pool.md) instead, and a standard one [two of these cures](two-kinds-of-node.md).*

**Out of order.** The first demo that switched saved 3,362 of 3,499 payments. Block L held three that had failed
with `account sequence mismatch`, and their senders' later payments were stuck behind them. The handoff was the
obvious suspect, and was innocent. CometBFT's mempool checks a transaction under the application's lock and lists
it after letting go, so two of one account can swap. With 8 goroutines offering the same 4,000 transactions, the
stock mempool was out of order in 10 runs of 10 (11 to 201 inversions, on a busy machine); with one lock around
both steps, in 0 of 20. We thought the lock free, since the checks were already serial. But it left only one
transaction at a time waiting for the application, behind every waiting query. In a run with 300 MB, four relayers
and a busy machine, about 30 of 200 payments a second were saved for a while, though blocks kept coming. That this
was the cause is our reading, not a measurement. Queries now wait in the same line.

**After a restart.** A test saved a mempool, restarted the node, and the payment was never seen again. Until its
first commit the SDK checks against height 0, where account numbers are ignored, so every signature is "false".
That is a refusal which a client would take as final, and it would drop the backlog of a stall at exactly the nodes
that return to end it. Setting the height in the ante handler would work for one application. Holding gossip until
the first block, and telling clients "catching up", works for any, and costs the backlog one block.

**Sent once.** Gossip never repeats, so a peer that refused a transaction, being full or a little behind, never
gets it. The oldest transactions are offered again when two blocks have passed them over.

The index has a like gap (read, then tested by deleting it): a block is indexed after it is committed, and never
again. After a crash between the two, a saved payment is "not found" for good. A start now indexes what is missing.
