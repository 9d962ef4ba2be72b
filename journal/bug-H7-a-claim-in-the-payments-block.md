# H7. A test of searches failed when a lease's claim shared its payment's block

**Found by** CI, 9 January.

**How it showed.** `TestASearchCoversTheLastBlockThatTheNodeHasShown` failed in CI, and that log was not at hand. On crowded cores it failed 3 runs of 80, each time because `tx.height=4` found two transactions, and it expected one.

**Cause.** The test was wrong. A new validator claims its lease by a transaction, which can be in the block of the test's first payment. The search was right to count it.

**Fix.** A search by height must find as many as the block that the node has shown. The test also requires the payment to be that block's only transaction of a client's, so it is as strict.

**Cost.** None.

An internal reader broke the wait for the last block in four ways. The new test failed each time.
