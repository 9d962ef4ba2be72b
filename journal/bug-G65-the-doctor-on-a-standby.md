# G65. The doctor points a healthy standby's operator to the override

Found by the internal test of users' setups, January 2027, as user/9.

**How it shows.** The doctor reports a problem, and names the override, which could make the standby double-sign.

**Cause.** The guard offers an override whenever it is in doubt, even while the holder votes.

**Open:** not yet tried. `TestAStandbyOffersNoOverrideWhileTheHolderVotes` is marked.
