# B111. The search for a client's headers gave up at the first pruned height

**Found by** an internal review, in January 2027. A courier left a client below the handoff, with the risk `unreachable`, though its state-synced node had both headers that the client needed. By the same code, `export` and `name-clients` could cross no handoff that only the module had.

**Cause.** `FindPath` bisected from the client's height, and took a missing height for a failure. Every try asked for the same one. It never asked for the heights that the module keeps.

**Fix.** All callers share `FindPath`, so the fix is there. It first tries the kept headers, farthest first, since a set that has handed over may return. Then it bisects above the missing heights, as suits a pruned node, and then below them, as suits one that has stopped. A path that needs a pruned header is now `no_path`.

**Weighed.** Taking any error for a gap would cost two whole bisections of timeouts when the endpoints are down. Asking `/status` for the lowest height gives one endpoint's range, where the search has the union of all.

**Cost.** Two more queries for a search that cannot skip, and up to 32 headers for each hop. A gap is known by CometBFT's words, `is not available`.

**Tests.** `TestAPathGoesRoundPrunedHeights`, `TestAPathThatNeedsAPrunedHeaderSaysSo`, `TestASearchDoesNotTakeAFailureForAGap`.
