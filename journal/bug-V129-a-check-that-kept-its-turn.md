# V129. A `check_tx` that waited for a quorum held up queries

**Found by** the internal test of the fixes to answers, 9 January 2027 (answers5/3). While 24 callers' `check_tx` waited for a quorum, a balance at an old height took up to 15 s by `abci_query`.

**Cause.** [J32](bug-J32-before-the-next-block.md)'s fix made `check_tx` wait, but not with the call's context, which holds its turn. So each kept one of the few turns for queries for 2 s.

**Fix.** It waits with the call's context. It thus gives up its turn, and ends when its client goes.

**Test.** `TestChecksThatWaitForAQuorumHoldUpNoQuery`, on real processes, failed before.
