# R13. A node refused searches of blocks that its index had, below a gap

**Found by** the internal test of incidents, January 2027 (incidents/2), and the internal test of the fixes of data, 9 January (data2/3).

**How it showed.** Searches of a whole `tx_index.db` failed with `cannot search blocks below`, once this node took over a home that had pruned. After a repair or a skip, so did searches that ended below the gap.

**Cause.** The index knew one whole span, the latest. And it could not tell an empty pruned block from one whose transactions a crash had left out, so the newest such block ended that span.

**Fix.** The archive's header shows that a block was empty, and the index waits for it. The log keeps its earlier spans in `contents.Earlier`, and trims them when it is pruned or rolled back. `Log.holds` lets a search through if every block that it reaches is in one of those, or is found in CometBFT's index.

**What failed.** At first the header was asked for only if the block store had no description. But the archive stands behind that store, and gives a count of -1.
An internal review of the fix then read that a missing page of an earlier span would pass for a pruned one. That is now an error.

**Tests.** `TestAnEmptyPrunedBlockHidesNoneOfCometBFTsIndex`, `TestASearchThatAvoidsAHoleInCometBFTsIndexIsAnswered`, `TestASearchThatEndsBelowASkipIsAnsweredAsBefore` and `TestAFastNodeSearchesOnlyWhatItHasNotPrunedBelowAGap`.

**Cost.** One optional field in the log's contents, which 0.2.0 passes over. A gap that 0.2.0 left has no earlier span.
A search that reaches a pruned block from before the archive's window, with nothing indexed, is still refused, and names the bound to add. An unmodified node answers it, and after a crash its answer can lack a payment.
