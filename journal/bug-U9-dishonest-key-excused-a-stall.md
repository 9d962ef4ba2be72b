# U9. One dishonest key excused any stall at L+1

**How it showed.** A stall of five minutes at L+1 passed, because the smallest new validator equivocated long afterwards.

**Cause.** The excuse for false claims asked only whether some new key was ever dishonest.

**Fix.** Some of the new set must have been lying between the plan's approval and L, and the heartbeats of the rest must be no quorum.

**Test.** `TestALaterEquivocationDoesNotExcuseAHandoffToASetThatWasNotReady`.

**Cost.** None.
