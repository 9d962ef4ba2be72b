# U20. A gateway said that a payment was not kept, though another node had it

An internal tester saw 13 payments saved after a rehearsal's gateway had said `mempool is full` or `catching up`. The gateway is the laboratory's, and no part of a chain.

**Cause.** A broadcast moves on when its node dies, falls silent or says `catching up`, and a fast node says that of one that it has kept, too. The gateway then withheld only a code. It passed on an error by which the next node said that it had not kept the transaction.
It also passed on the first node's, if the next took the call and died.

The 13 calls' own records are gone. All were in runs in which the gateway's node was stopped, paused or cut off, and no node's own refusal was followed by a save.

**Fix.** Such an error becomes status 503 if another attempt failed, or got any other answer. One that every node has given is passed on as before.

**Test.** `TestAnErrorThatDeniesATransactionIsPassedOnOnlyIfNoNodeMayHaveKeptIt` failed before, in those four orders.

In a new run of `full-mempools` nine calls got that status, and five of those payments were saved. None of the 367 that were told `mempool is full` or `catching up` was.

**Cost.** A batch that has moved on loses all its answers for one such error, as it did for one code.
