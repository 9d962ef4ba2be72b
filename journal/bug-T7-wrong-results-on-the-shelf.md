# T7. A mended node served the results that it had got wrong

**How it showed.** A node that had lost a contract's file failed a transaction that the chain had saved. Once mended, it still said so in `/block_results`.

**Cause.** The former `state.db` was served whole, though only the next block vouches for a block's results.

**Fix.** A folder's results are served only below its last block.

**Tests.** `TestAMendedNodeDoesNotServeTheResultsThatItGotWrong`.

**Cost.** One height's results for each repair are refused, even if they were right.
