# C83. A search for a forged event stayed for good at a block that could not be read

Read by [the nineteenth internal review](internal-review-19.md) (F4-18), and reproduced on 9 January 2027.

**Cause.** [C44](bug-C44-a-forgery-and-a-gap.md)'s mend had a search stay at a block until it was read. One whose results are too large never is.

**Fix.** The search passes over a block that fails. Five in a row end it, and it then begins again, so that a passing failure loses nothing.

**Test.** `TestASearchGetsPastABlockThatCanNeverBeRead` failed before.

**Cost.** An outage of the endpoint has the search begin again.
