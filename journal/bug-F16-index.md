# F16. The index gave false answers in two cases

**How it showed.** After two short starts with different `min-retain-blocks`, older transactions were "not found" for good. And a search of held blocks that have no results found nothing, with no error.

**Cause.** The postings were deleted, and not the record of what is indexed. And a search was cut, in silence, to the blocks that have results.

**Fix.** The record is deleted first, and synced. A search that reaches such blocks gives an error, which says from which height to search.

**Tests.** `TestAnIndexThatWasEmptiedDoesNotPassForAFullOne`, `TestASearchDoesNotPassOverHeldBlocksInSilence`, `TestTheBlocksThatHaveResultsCanStillBeSearched`.

**Cost.** On a node that once ran with `discard_abci_responses`, a search by event with no lower height fails until those blocks are pruned. A search by hash is as it was.
