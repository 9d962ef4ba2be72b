# V20. A standard node that discards results left blocks out of its searches

Found by an internal tester of clients and connectors, and apart by one of the operator's tools.

**How it showed.** With `discard_abci_responses`, a kill just after a commit, or a lost index, left searches short for good, with no error. A lookup called blocks pruned that the node held.

**Cause.** The index stopped at the first block that it could not fill in, and counted as whole.

**Fix.** Both kinds of index now refuse, by one rule, a search that reaches such blocks, and say from which height they can search. A lookup says that it is the results that are pruned.
CometBFT keeps the last block's results whatever the setting, so a start indexes that block before it executes another.
On the way: CometBFT's index gives what it has so far, and no error, if a request ends during a search. That is now an error.

**Tests.** `TestASearchDoesNotPassOverHeldBlocksThatHaveNoResults`, `TestANodeThatDiscardsResultsStillIndexesTheBlockThatItWasKilledAt` and `TestASearchThatIsCutShortFails` failed before.

**Cost.** If the index is lost, or was more than a block behind at a kill, such a node refuses searches with no lower bound until it has pruned those blocks.
