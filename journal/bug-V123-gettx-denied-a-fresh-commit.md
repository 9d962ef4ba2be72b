# V123. `GetTx` denied a payment that the node had just called committed

**Found by** the internal test of clients' records, January 2027: 8 of about 1,800 got `NotFound` just after `broadcast_tx_commit`.

**Cause.** A broadcast is answered once its block is vouched for, which may be before the index has it.

**Fix.** A miss waits for an index that is a few blocks short of the vouched height, and looks again.

**Test.** `TestGetTxFindsWhatTheNodeHasJustSaidIsCommitted` failed before.
