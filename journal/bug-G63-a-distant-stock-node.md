# G63. A restart stalls the chain if a needed validator is behind a distant unmodified node

Found by the internal test of signing, January 2027, as signing/2.

**How it shows.** With 75% running, the restarted validator says `no_quorum` for good.

**Cause.** Calls do not cross an unmodified node, and word of one travels only two hops.

**Open:** not yet tried. `TestASentryTellsOfAStockNodeThatIsBeyondItsNeighbour` is marked.
