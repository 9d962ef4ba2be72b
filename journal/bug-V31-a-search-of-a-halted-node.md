# V31. A node that had halted for an upgrade refused a search by hash over REST and gRPC

Found by an internal tester of the index and the mempools.

**How it showed.** A search for a payment that was saved at height 4 took 10 s, and said that the index had yet to reach block 14. Every other route found it.

**Cause.** Since [V21's fix](bug-V21-the-last-block.md), `GetTxsEvent` waited for the last stored block whatever it was asked. A node that has halted never executes that one.

**Fix.** A search by hash for a transaction that the index shows to have run does not wait.

**Test.** `TestANodeThatHasHaltedFindsASavedPaymentByGRPCsSearch`, in `node`, failed before.

**Cost.** One more lookup for such a search.
