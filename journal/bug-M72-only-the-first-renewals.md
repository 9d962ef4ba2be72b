# M72. A follower's set counted with only the first renewals

**Found by** reading, in an internal test of 9 January. The test below then showed it.

**How it showed.** Five outdated entries were proven again, three blocks apart. The set counted when four had waited, and dropped the fifth. A step or a swap in those blocks would go to the first few.

**Cause.** A set waited only for renewals from within its own delay. Once refused, it counted as soon as it had `min_validators`.

**Fix.** It also waits for renewals that were proven within a delay of the one that made enough.

**Test.** `TestASetDoesNotCountWithOnlyTheFirstRenewals`. `TestAnOperatorCannotKeepASetRefusedByRenewingOverAndOver` guards the bound.

**Cost.** Such a set, and its alarm, can wait one more delay.
