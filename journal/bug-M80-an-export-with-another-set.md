# M80. An export could have a set that no header named

**Found by** reading, in the internal test of sources, January 2027. The test below then showed it.

**How it showed.** Stake moved in a block that gave early seats, or in an L that passed some over. The restarted chain began on a set that light clients could not follow.

**Cause.** The export took any difference between the seats and staking's offer for its own jailing.

**Fix.** The offer's hash is stored in those blocks too, as in a hold.

**Test.** `TestAnExportHasTheSetThatTheHeaderNamesThoughStakeMovedBesideEarlySeats` and `TestAnExportOfLHasThoseWhoArePassedOverThoughStakeMovedInIt`.

**Cost.** One hash of the set in each block while anyone is shed.
