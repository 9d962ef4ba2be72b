# V112. A batch's predecessor overtakes its own funding (open)

**Found by** the internal test of the fixes for transactions, 9 January. The fix of [V101](bug-V101-a-batch-lost-its-order.md) made it.

**How it shows.** A batch lists A's sequence 1, a payment that funds A, and A's sequence 0, which spends those funds. That one runs first, and fails. The failure is truly reported.

**Cause.** A predecessor is brought forward past other accounts' transactions.

**What was considered.** Nothing was built. Putting off the early transaction breaks V101's case, whose signers and sequences have the same pattern, so no sort by those alone suits both. It would have to know whom a transaction pays. V101's fix stays: before it, any gap sorted a batch across accounts, even if each account's were in order.

**Test.** `TestAPredecessorThatIsBroughtForwardStaysAfterItsFunding` is marked.
