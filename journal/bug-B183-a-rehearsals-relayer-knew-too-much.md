# B183. A rehearsal's relayers used headers that real ones cannot read

**Found by** `TestLateLinksNeedTheArchive`, after the fix of [B113](bug-B113-no-way-across-on-pruned-nodes.md).

**How it showed.** With no archive on any node, both links were following, where the test expects none to be.

**Cause.** The laboratory's relayers stand in for other people's, but share the couriers' search for headers. That now asks the module for those that it keeps. A rehearsal would have promised more than Hermes can do.

**Fix.** They set `Chain.NoLandmarks`, and go by CometBFT's headers alone. The test is unchanged.
