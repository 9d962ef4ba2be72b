# B216. Copies of blocks kept a node behind

**Found by** an internal review, in the first runs of [compact blocks](compact-blocks.md) on CUBIC with loss.

**How it showed.** A validator that fell a few blocks behind never came back. Its log had the parts of one block arriving for 10 s, from two peers, again and again. Once two of four were behind, the chain collapsed.

**Cause.** Each way of fetching took a slow peer for a dead one. Consensus asked the next peer for a part after 400 ms, and the feeder ordered the same block, and again after 2 s. Neither knew of the other, or of the relay. A request cannot be taken back, and a connection's queue holds 6 MB, so the links filled with blocks that the node already had.

**Fix.** A peer is waited for while its parts keep coming, and a configured supplier has 8 s. The feeder orders nothing that the relay is bringing, and consensus waits for what the feeder has ordered. A part stays outside the queue until the link can take it, and is dropped if the peer has moved on. Ordered blocks are compressed.

The first version of this fix kept expecting a compact block of a peer that had long forgotten it, which cost a paused node 2 s at each of eight heights. A run with a pause showed that.

**Cost.** A configured peer that is connected and withholds a block costs a node that is behind up to 1.6 s at that height. One that keeps sending other parts can hold a part up for 3.2 s. Strangers are waited for no longer than before.

**Tests.** `TestASlowLinkIsWaitedForWhileItDeliversButNotForEver`, `TestAPartThatWaitsForASlowLinkIsDroppedOnceThePeerHasMovedOn`, `TestABlockIsNoLongerExpectedOfAPeerThatHasMovedFarOn`, `TestANodeThatIsFarBehindFirstWaitsForTheBlockThatItHasOrdered`, and those in `catchup/feeder_test.go`.
