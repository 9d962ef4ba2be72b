# B105. A node that started with a reset clock slept for good

**Found by** an internal review of wrong clocks, on real nodes.

**How it showed.** A node restarted with its clock before the chain's genesis time, as after a dead battery. The clock was set right 10 s later. The node went on saying `joining`, would have slept for 400 days, and exited with 1 at SIGTERM.

**Cause.** CometBFT sleeps once until the genesis time, whether or not the node has blocks.

**Fix.** A node that has blocks hides that time from CometBFT while it starts, and logs that its clock is wrong. One that has none waits in CometBFT's place, rereads the clock each second, and heeds a stop. A stock node still sleeps.

**Tests.** `TestANodeThatHasBlocksDoesNotWaitForTheGenesisTime` and `TestANodeThatWaitsForTheGenesisTimeStopsCleanly` failed before. The review's script no longer shows it.

**Cost.** None.
