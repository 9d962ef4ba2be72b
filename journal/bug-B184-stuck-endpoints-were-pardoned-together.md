# B184. Stuck endpoints got their turns back together, and transfers expired

**Found by** [an internal review](internal-review-38.md) of the fixes of B142 to B144, which caused it.

**How it showed.** Two of each chain's three endpoints were honest, and stuck. Two minutes later nothing was carried for over a minute, with no risk shown. Transfers expired in three runs of four, and in none of three on 0.4.0.

**Cause.** An endpoint that is proven to be behind gets its turns back after 20 times its lag, for 90 s. That lag was the one at which it was caught. 0.4.0 also left an endpoint that stood still, and that rule went with the shared preference, and with its assertion.

**Fix.** The lag is proven again when the pardon is due. A stuck endpoint's has grown, so it waits on. A liar that is only a little ahead still cannot shut one out for long.

**Cost.** One more proof for each pardon.

**Left.** Every laggard still has its turns once an hour, so the same gap can come then, and after about 40 minutes. That has no test.

**Test.** `TestAnEndpointThatHasFallenFurtherBehindGetsNoTurnYet` failed before.
