# M29. Seats went on moving to a forged set after the client was frozen

**Found by** the internal test of IBC, 9 January 2027 (ibc/7).

**How it showed.** After governance had recovered an expired client, a courier's report of a forgery was refused until the forged set counted. It then froze the client, and the forger still gained a step at a time.

**Cause.** Steps did not ask whether the client was cut off. And the courier began its report from the header of the set that counted, which had expired.

**Fix.** No step is taken while the client is cut off, or afterwards until a later set counts. Removals go on. The courier begins from that header only while it has five minutes of trust left.

**Tests.** `TestAForkThatIsReportedLateMovesNoMoreSeats`, `TestAForkIsNotRefutedFromAHeaderThatIsAboutToExpire`.

**Cost.** Seats that were on their way to an honest set also stop while the client is expired.
