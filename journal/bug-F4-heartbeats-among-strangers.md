# F4. Strangers could keep a new validator's heartbeats out of an old node

**How it showed.** With 20 or 30 attacking connections, what an honest stranger brought was not taken in within the 20 s that a heartbeat is good for.

**Cause.** Strangers took turns by the transaction, both to be checked and to serve penalties, so those with the slowest transactions had nearly all of the time. And each inbox was first come, first served.

**Fix.** Both lines are shared by time: a turn is 50 ms, and a stranger that overruns it sits turns out. Heartbeats are sent unasked and first, to an inbox of their own, and wait in neither line.

**Tests.** `TestStrangersCannotHoldUpWhatAnHonestStrangerBrings`, `TestStrangersCannotHoldUpAnHonestStrangerWithTransactionsThatCostThemNoPenalty`, `TestAHeartbeatWaitsInNeitherOfTheStrangersLines`.

**Cost.** A heartbeat may cross a link both ways. Forged ones can take one more core. A stranger's first invalid transaction costs it 50 ms, and those after it nothing until that is used up.
