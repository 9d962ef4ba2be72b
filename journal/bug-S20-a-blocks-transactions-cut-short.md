# S20. The bound on pages could cut a block's transactions short

Found by reading, in the internal test of the fixes to bounds, 9 January. It was not run on a node.

**Cause.** A limit above 50,000 is lowered, and the answer refused if it has a next key. `GetBlockWithTxs` gives none, so a larger block would have seemed whole.

**Fix.** That method keeps its limit. Its block bounds it.

**Tests.** `TestABlocksTransactionsAreNotCutShort`.

**Cost.** None.
