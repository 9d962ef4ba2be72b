# G68. An upgrade from 0.2.0 in a container can stall

**This fix has been [deleted](no-standby-with-a-local-key.md#what-is-left-of-g49).** A home of 0.2.0 inherits no lease, and needs `take-key` if its `node_key.json` is laid out anew.

Found by the internal test of the fixes to signing, 9 January (signing2/3).

**How it shows.** A needed validator's `node_key.json` was written anew at the upgrade. It took itself for a standby, and needed the override. The fix of G49 made this.

**Cause.** A home is known across a new key file by its tenure, and 0.2.0 wrote none.

**Fix.** A home whose lock files are originals, and have no tenure, notes the height of its last vote. The lease that was in force there is its own. A later lease is not, and a signature that the home lacks makes it a standby, as it does a home that has moved.
The vote is taken from `last_signatures.json`, or from a sign state that the consensus log bears out.

**Test.** `TestAHomeOfTheLastReleaseWhoseP2PKeyIsLaidOutAnewIsStillTheHolder` failed before. It also has a copy, and a lease that has moved.

**Cost.** A standby that 0.2.0 let vote in a stall passes for the holder until the lease next moves, unless it is shown a later vote. The first block after the upgrade moves it. [G97](bug-G97-a-standby-inherits-the-lease.md) has narrowed that.
