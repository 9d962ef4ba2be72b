# B9. An export gave an overlap's seats to the chain's first source

**Found by** an internal review.

**How it showed.** After `export --for-zero-height`, a former list's validator went unpaid. When it signed twice, the stake behind the same key was slashed.

**Cause.** A seat and a kept offence found their source by a height, and the import moves every past height to 0.

**Fix.** The import first notes the plan that each belongs to. Heights are lost nowhere else, so a running chain's records need no migration, and an export of 0.4.0 is mended as it is read.

**Cost.** One optional field in each. A chain that has already restarted in this way under 0.4.0 has lost the heights, and keeps the fault until that overlap ends.

**Tests.** `TestASeatKeepsItsSourceWhenHeightsBeginAgain` and `TestAKeptOffenceKeepsItsSourceWhenHeightsBeginAgain`.
