# V110. A batch was sorted by first signers only

**Found by** the internal test of the fixes for transactions, 9 January.

**How it showed.** A payment whose fee a second signer paid was refused for want of that signer's earlier transaction, which was in the same batch. The fix of [V101](bug-V101-a-batch-lost-its-order.md) had added one such case to two older ones.

**Cause.** The pool looked at every signer to see that a batch was out of order, and the sort at the first alone.

**Fix.** Both sorts end by bringing before each transaction the earlier ones of all its signers.

**Test.** `TestABatchMayListASecondSignersPredecessorLast`.

**Cost.** None.
