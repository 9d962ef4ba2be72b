# V98. One wallet's missing nonce kept the old set from leaving

Found by the internal test of other chains and their clients, 9 January 2027 (clients/10).

**How it showed.** On cosmos/evm v0.7, a wallet sent the nonces 1 to 100. Ninety seconds after the handoff `may_leave` was still false, and each mempool had 36.

**Cause.** The pool queues 64 for an account. Its `CheckTx` says yes to each further one, which it then drops. So every offer from custody was admitted anew, and none counted as a refusal.

**Fix.** With [V92](bug-V92-copies-disagreed-with-the-pool.md), the example's `CheckTx` waits until the pool has judged a transaction, and refuses what that has dropped, or had queued already.

**Test.** `TestWhatWaitsForAMissingNonceLeavesTheMempoolAndRunsLater`, on real nodes. It also fills the gap, and sees them all run.

**Cost.** What the pool had no room for comes back at custody's pace, up to 8 s after the gap is filled.

**On the way.** The first version refused every nonce that was ahead. By reading, a node whose peers have not configured it would then get no receipt for one, since a stranger has those only for what is admitted. So it is admitted once, as it is queued.
