# T94. A repair that got no state left a working node down

Found by [an internal review](internal-review-25.md#leads), by reading.

**How it showed.** A validator had one bad table that consensus never read, and its `rpc_servers` were down. A peer offered a state, so it set its data aside, and then could verify none. The chain, which needed it, stayed stalled. Nothing was deleted.

**Cause.** An offer is only a peer's word. A node could take back sound data, but not damaged data, even if it had been running on that.

**Fix.** Data that the scrub or a request condemns on the strength of an offer is marked as bearable. The search then ends as a skip's does, after 15 s and eight attempts. The node takes its data back, restarts so that all of it is checked again, and tries again five minutes later.

**Test.** `TestARepairThatGetsNoStateGoesBackToTheDataThatTheNodeRanOn` failed before, on both stores.

**Cost.** While no state can be had, such a node is down for about 20 s in every five minutes.

**Not taken.** To fetch while the node runs would be a second way of joining. A replay from genesis cannot come first at all, so a node whose peer has every block still sets its data aside for that. So does one whose state is wrong, which cannot run anyway. A chunked store with no room for a copy cannot go back once its import has begun.
