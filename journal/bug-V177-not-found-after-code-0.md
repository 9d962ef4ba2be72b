# V177. `tx` did not find what had just got code 0

**Found** by the check of promises, 10 January 2027. Just after code 0, the same node's route `tx` said `not found up to height H-1`, in 24 of 3,976 lookups, on both kinds of node.

**Cause.** A broadcast is answered once its block is vouched for, and the index may be a moment later. `GetTx` had its own wait for that, and `tx` had none. Now that every code 0 comes with its block, wallets meet that moment.

**Fix.** Both go through one lookup, which waits for the index to reach the vouched height. Making the broadcast wait for the index would have delayed every payment, to help only those that are looked up.

**Test.** `TestTheRouteTxFindsWhatTheNodeHasJustSaidIsCommitted` failed before.
