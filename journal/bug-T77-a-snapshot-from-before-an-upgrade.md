# T77. A join takes a snapshot from before an upgrade

Found by the internal test of the operator's tools, January 2027 (operator/5).

**How it shows.** The node installs it, fails at the next block, and does so at every start.

**Cause.** Nodes go on offering such snapshots, and a joiner takes any that it can verify.

**Open.** No fix has been tried yet. `TestAJoinerWithTheNewBinaryTakesNoSnapshotFromBeforeTheUpgrade` is marked.
