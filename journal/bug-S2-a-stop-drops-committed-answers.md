# S2. A stop hung up on wallets whose block had come

**Found by** the internal test of transactions, January 2027 (transactions/9), and the design review (B2).

**How it showed.** With 5 s blocks, a broadcast that was committed during a stop got no answer.

**Cause.** The witness ended before broadcasts were answered, so only the next block could vouch for theirs. And the flag that ended a broadcast's wait was read by just one of its several waits.

**Fix.** The tasks that follow the chain last until after the handing on. The flag became a context, which ends each request's own (`mempool/stop.go`), so no wait can miss it. `Running.Keep` is now waited for and ended in the same way.

**Test.** `TestAStopAnswersWalletsWhoseBlockIsYetToBeVouchedFor`, which fails at d4857e1e.

**Cost.** One context for each request. It was not measured.
