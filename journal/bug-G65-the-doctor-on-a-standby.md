# G65. The doctor points a healthy standby's operator to the override

Found by the internal test of users' setups, January 2027, as user/9.

**How it shows.** The doctor reports a problem, and names the override, which could make the standby double-sign.

**Cause.** The guard offers an override whenever it is in doubt, even while the holder votes.

**Fix.** A standby neither offers nor takes an override while it hears the holder, or has a vote of the holder's from the last four heights and the block is under 3 s late. Its reason is then always the same, and `/changeover_node` says `standby`. The doctor names it as one, with a warning and no problem, since a second node with the key may be a mistake.

**Tests.** `TestAStandbyOffersNoOverrideWhileTheHolderVotes` was marked, and the doctor's table has the case.

**Cost.** After the holder stops, the override is taken 3 or 4 s later.
