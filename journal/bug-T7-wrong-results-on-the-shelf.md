# T7. A mended node served the results that it had got wrong

**How it showed.** A node that had lost a contract's file failed a transaction that the chain had saved. Once mended, it still said so in `/block_results`.

**Cause.** The former `state.db` was served whole, though only the next block vouches for a block's results.

**Fix.** A folder's results are served below its last block, and for that one if they match the next header's `LastResultsHash` and app hash. A first fix always refused the last. But a node that mended itself for another reason has promised to keep those too.

**Tests.** `TestAMendedNodeDoesNotServeTheResultsThatItGotWrong`.

**Cost.** One height's results for each repair are refused, even if they were right, when the archive is off or no longer has the next header.
