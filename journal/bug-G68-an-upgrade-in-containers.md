# G68. An upgrade from 0.2.0 in a container can stall

Found by the internal test of the fixes to signing, 9 January (signing2/3).

**How it shows.** A needed validator's `node_key.json` was written anew at the upgrade. It took itself for a standby, and needed the override. The fix of G49 made this.

**Cause.** A home is known across a new key file by its tenure, and 0.2.0 wrote none.

**Open.** No fix has been tried yet. `TestAHomeOfTheLastReleaseWhoseP2PKeyIsLaidOutAnewIsStillTheHolder` is marked. One to try is to take the present holder for this home's, if its lock file is an original with no tenure, and no peer shows a signature that it lacks.
