# V124. A query could wait for 16.5 s

**Found** by reading, in [an internal review](internal-review-25.md). Hermes gives up after 10 s.

**Cause.** The wait for a slow commit and that for a quorum each had a limit of its own.

**Fix.** A query of the state has 8.5 s for all of them. A search keeps its documented 10 s for the index.

**Test.** `TestAQuerysWaitsTogetherEndBeforeHermesGivesUp` fails without it.
