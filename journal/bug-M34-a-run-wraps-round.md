# M34. The gate misses a run of absent proposers that spans the end of their order

**Found by** the internal test of sources, January 2027 (sources/3).

**How it showed.** Five in a row were seated, and one block in each cycle took five more rounds.

**Cause.** `firstTurns` gives one cycle, in which that is two short runs.

**Fix.** The gate looks `max_absent_proposers` turns further, which is enough to see that such a run is too long.

**Test.** `TestARunOfAbsentProposersIsSeenAcrossTheEndOfTheOrder`.
