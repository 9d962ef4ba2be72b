# U10. A stall at the end forgave every yes that was lost before it

**How it showed.** A payment that was accepted and then left out of thirty blocks passed 6.6, because the set was killed at the end.

**Cause.** A halted chain skipped the whole check, and `accepted_but_lost` with it.

**Fix.** A stall holds a yes only if the chain saved no payment that fell due ten blocks after it. A count of blocks alone would blame a chain that halted with a backlog.

**Test.** `TestAStallAtTheEndDoesNotExcuseAYesThatWasLostEarlier`.

**Cost.** None.
