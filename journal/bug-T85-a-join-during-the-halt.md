# T85. A join or a repair during an upgrade's halt never ended

Found by the internal test of upgrades, January 2027 (upgrades/3).

**How it showed.** A node with the new binary got the state two blocks below the halt from the swarm, and failed the next block at every start. A validator did so to itself, for one bad bit, and the chain stayed stalled.

**Cause.** The swarm gives the latest state that can be proven, and nothing asked whether the binary could go on from that.

**Fix.** [T77](bug-T77-a-snapshot-from-before-an-upgrade.md)'s lowest height now holds for the swarm too: the node waits until the verified tip is two blocks past it. Without that it fetched the same state again, and used up its refetch. The scrub waits in the same way, by [T84](bug-T84-a-repair-that-cannot-replay.md).

**Test.** `TestAJoinerWithTheNewBinaryWaitsForTheEndOfTheHalt` failed before.

**Cost.** A validator that has lost its state during the halt, and that the chain needs, must join with the former binary. No later state can be proven.
