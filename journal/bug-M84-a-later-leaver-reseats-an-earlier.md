# M84. A later leaver brought an earlier one back, unheard

**Found by** reading, while the audit was taught parts of seats, 9 January.

**How it showed.** One of 30% was shed. One of 24% stopped and lost its whole seat, and the first got 20.7% back with no heartbeat, against check 6.3. Never released.

**Cause.** What exceeds the cap went to the largest of the shed.

**Fix.** It stays with those who still have seats.

**Test.** `TestALaterLeaverBringsNoEarlierOneBack`.

**Cost.** None.
