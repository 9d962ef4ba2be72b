# C57. One wrong date kept a courier's budget from renewing

Found by the internal test of power and clocks, January 2027 (power/5).

After one rescue with a clock 40 days ahead, a day's budget had to last for 41.

**Cause.** All later spending was added to the last hour in the book, however far ahead.

**Fix.** Hours that lie ahead are moved to the present, so they count for one more day. The cost is that a clock which is days behind, and is then put right, renews the budget once.

**Test.** `TestWhatWasSpentUnderAFutureDateCountsForOneDay`.
