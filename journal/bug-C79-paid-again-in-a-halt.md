# C79. In a halt, a courier signed the same work again every minute

Read as a lead by the internal test of connectors, January 2027, and reproduced on 9 January.

**How it showed.** A halted chain's node still takes transactions. Three tries left three copies in its mempool, each with its own sequence and fee. A halt of some hours would have used up the budgets, and then the header could not be paid for.

**Cause.** A transaction that no block had after a minute was a failure, and each caller tried again.

**Fix.** After such a transaction, the account signs nothing more on the same tip. That goes by the very height, and not by "no higher", so a liar's huge height holds nothing up.

**Test.** `TestWorkIsSignedOnceWhileItsChainIsHalted` counted three before.

**Cost.** Work that arises later in a halt misses the first block after it. Each restart of the courier can still add one copy.
