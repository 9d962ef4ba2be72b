# M98. Two clean stops of four stalled a list of tiny powers

**Fixed,** with no scaling. If the cap rounded down leaves no quorum, it is rounded up, so two of four with 1 each are shed. That makes no fork cheaper than the cap says. Of a total *T*, the seats are then ⌊2*T*/3⌋.
A fork takes more than a third of them, and powers are whole, so it takes at least ⌊2*T*/9⌋ + 1, which is still over 2*T*/9. Scaling would have needed the records of early seats for every such block. The test is unmarked.

**Found by** the internal test of clients' records, 9 January (record6/3).

**How it showed.** A list of four was made from a folder of listings. During a plan to leave it, two stopped cleanly, one after the other. Nobody was shed, and no block came until one returned. With powers of 1,000 the chain went on.

**Cause.** A folder gave each a power of 1, and the cap is rounded down to whole power. A third of 4 is 1, so the second leaver could give up no part of its seat.

**Fix, in part.** A folder gives each listing 1,000.

**Test.** `TestARosterIsAFileAURLOrAFolder`, and in the module `TestTwoOfFourEqualSeatsCanLeave`.

**Cost.** It caused [J54](bug-J54-a-folder-disowns-its-plan.md), which is fixed.

**Still open** for tiny powers that are written by hand, or already on a chain. The marked test is `TestTwoOfFourSeatsWithAPowerOfOneCanLeave`.

**Not tried.** To scale a small set before shedding, as `WithEarly` does. That changes consensus.
