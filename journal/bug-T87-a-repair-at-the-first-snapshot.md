# T87. A repair began at a snapshot that could not be proven yet, and stalled the chain

Found by the internal test of the fixes of data, 9 January (data3/1).

**How it showed.** After an upgrade, a needed validator on IAVL had one bad bit in an old block. As soon as its peer named the first new snapshot, it gave up its sound state. The two blocks that would prove the snapshot never came.

**Cause.** The wait for a peer that could mend the node wanted two blocks after the upgrade, and not after the snapshot. It also remembered a peer's latest snapshot for as long as they were connected.

**Fix.** `isUsable` is the one rule: a state counts from the upgrade's height on, and only once two blocks follow it. The node keeps each height that a peer has named, for 5 s.

**Test.** `TestANodeKeepsItsDataWhileTheOnlySnapshotCannotBeProven` failed before. It needs no upgrade: a chain's first snapshot does the same.

**Cost.** The first scrub comes two blocks later. An offer is still the peer's word: the node does not fetch the snapshot before it sets its data aside.
