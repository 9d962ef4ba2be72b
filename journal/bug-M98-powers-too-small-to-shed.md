# M98. Two clean stops of four stall a list of tiny powers (open)

**Found by** the internal test of clients' records, 9 January (record6/3).

**How it showed.** A list of four was made from a folder of listings. During a plan to leave it, two stopped cleanly, one after the other. Nobody was shed, and no block came until one returned. With powers of 1,000 the chain went on.

**Cause.** A folder gave each a power of 1, and the cap is rounded down to whole power. A third of 4 is 1, so the second leaver could give up no part of its seat.

**Fix, in part.** A folder gives each listing 1,000.

**Test.** `TestARosterIsAFileAURLOrAFolder`, and in the module `TestTwoOfFourEqualSeatsCanLeave`.

**Cost.** It caused [J54](bug-J54-a-folder-disowns-its-plan.md), which is fixed.

**Still open** for tiny powers that are written by hand, or already on a chain. The marked test is `TestTwoOfFourSeatsWithAPowerOfOneCanLeave`.

**Not tried.** To scale a small set before shedding, as `WithEarly` does. That changes consensus.
