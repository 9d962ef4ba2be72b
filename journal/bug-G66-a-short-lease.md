# G66. A lease can move sooner than its term of eight blocks

Found by the internal test of the record, 9 January 2027, as record2/5.

**How it shows.** A key that postdated its claims moved its lease every seven blocks.

**Cause.** The term is checked against the claim's height, which may be ahead of the block's.

**Fix.** The term must have passed by the block's height too. A node never postdates a claim, so none is delayed. This is a change to consensus, and part of version 3.

**Test.** `TestAPostdatedClaimDoesNotShortenALeasesTerm` was marked.
