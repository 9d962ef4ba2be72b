# C66. A stuck spare had the handoff's header paid for again and again

Found in the log of the first rehearsal of poor endpoints (`make links`), January 2027.

**How it showed.** A spare endpoint of the counterparty had stopped before the handoff. The courier paid for the same header three times in two minutes. That would go on until the day's budget for that client was spent.

**Cause.** At each of its turns the spare showed a client that lacked the header. The guard against paying twice looked only at the very next reading.

**Fix.** Nothing is paid on a reading that a later one has outdated, if its block is older than the last payment. The courier goes to the next endpoint. One that only lags passes that time in the end, and is then believed.

**Test.** `TestAStuckSpareDoesNotHaveAHeaderPaidForAgain` failed before.
