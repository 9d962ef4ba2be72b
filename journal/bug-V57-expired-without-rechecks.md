# V57. With `recheck = false`, an expired payment kept getting code 0

Found by the internal test of transactions, January 2027 (transactions/13).

**How it showed.** Seventy blocks after its deadline it got code 0 again, and its replacement was refused for its sequence.

**Cause.** Nothing took it out of the pool, and the front end took whatever the backend held for valid.

**Fix.** Both mempools drop what has expired, whatever that setting is, and the pool checks again what blocks pass over. The front end looks at the state before it says yes to what is held already.

**Test.** `TestWithoutRechecksWhatNoBlockCanTakeStillFreesItsAccount` and `TestWhatTheBackendHoldsGetsNoCodeZeroOnceItHasExpired` failed before.

**Cost.** Up to 100 checks a block on such a node, and a read of the account for bytes that are sent again.
