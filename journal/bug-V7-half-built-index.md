# V7. A standard node's searches silently lacked what its index had yet to rebuild

**How it showed.** After a damaged index, or a change from fast to standard, `tx_search` and `block_search` gave partial results with no error. Only the lookup by hash asked whether the index was being filled in.

**The fix.** Both searches say `catching up` until the index has been gone through, and for good if it could not be written. That walk is made at every start, so the index notes in its own database how far the last one got.

**What it costs.** After a start, searches wait for one look-up for each block since the start before, and the first time for every block.

**The tests** are `TestASearchOfAnIndexThatIsBeingRebuiltIsWholeOrSaysSo` and `TestAStartDoesNotGoAgainThroughWhatTheLastOneFoundIndexed`.
