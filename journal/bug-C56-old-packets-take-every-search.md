# C56. Old packets whose events were gone kept new ones from being rescued

Found by the internal test of connectors, January 2027 (connectors/7).

Behind 5,000 of them, a new transfer was not carried in 150 s.

**Cause.** Each pass made 200 searches from the lowest sequence, and the first were due again before the last were reached.

**Fix.** Those never sought go first, and then those that have been due longest. A lane is still searched only for its first 15,000.

**Test.** `TestEventsThatAreGoneDoNotTakeEverySearch`.
