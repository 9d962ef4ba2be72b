# T77. A join takes a snapshot from before an upgrade

Found by the internal test of the operator's tools, January 2027 (operator/5).

**How it shows.** The node installs it, fails at the next block, and does so at every start.

**Cause.** Nodes go on offering such snapshots, and a joiner takes any that it can verify.

**Fix.** A node that has not been ready since it got its state gives that up if its binary fails a block, as it did already at a wrong app hash. In both cases it now takes only a later snapshot: none below the block that went wrong, its trusted block, or a pending upgrade. It sets nothing aside until such a one is offered, so a kill meanwhile loses nothing, and the former binary still runs on that home.
A node whose anchor notes an upgrade takes no earlier snapshot in the first place.

**Not taken.** Peers could stop offering old snapshots. Unmodified ones would not, no state tells of a change at a `halt-height`, and a joiner that has both binaries can use those snapshots.

**Tests.** `TestAJoinerWithTheNewBinaryGivesUpASnapshotFromBeforeTheUpgrade` and `TestAJoinerWhoseBinaryGoesWrongFromASnapshotWaitsForALaterOne` failed before. The first replaces the marked test, which forbade even trying the old snapshot.

**Cost.** One download in vain, and the wait for the next snapshot. It uses up the one refetch that a node has in a day. A joiner that is given the next binary too soon waits for the upgrade and logs why, where it used to exit.

A review called the test of the recovery less strict than the marked one that it replaced. It still lets the node try, but now also fails if the node is ever ready, or calls a state the latest, at a height from before the upgrade.
