# G60. A standby on the same signer cost the holder up to half of its votes

Found by the internal test of signing, January 2027, as signing/6.

**How it showed.** The holder signed 31 of 60 blocks, and its signer refused the rest with `round regression`.

**Cause.** Each node asked for a new warrant when it heard of the other's. A warrant closes its height at the signer, and the holder had often yet to precommit there.

**Fix.** A standby that has a warrant asks for no other while the key is voting, until a block is late.

**What failed.** With only that the holder signed 94 of 100, and lost the lease in both runs. When its last known signature was a proposal, it did not count as at work.
The standby then took a warrant, which hid that height's votes from it, and claimed. A proposal now counts as a vote does.

**Tests.** `TestAStandbyAsksForNoSecondWarrantWhileTheHolderVotes` and `TestAStandbyClaimsNothingJustAfterTheHolderHasProposed` fail without the two parts.

**Cost.** A standby's first warrant can still cost one vote. At the start of a stall its warrant is now always the older, where it was so half of the time.
