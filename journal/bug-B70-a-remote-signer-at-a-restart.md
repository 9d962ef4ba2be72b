# B70. A remote signer with one sign state refuses a restarted chain's first block (U50)

**How it showed.** In [an internal review](internal-review-35.md), the signer answered `step regression`, and no block came.

**Cause.** The survivors vote at the height where the old chain stalls, and the new chain begins there. A signer that keeps one sign state for both ids has passed that step.

**What was done.** The guide had the step already, and `recover` now prints it. The signer's state is out of our reach.

**What was weighed, and not built.** To begin one height later would need no step at all. But any module that acts at an exact height would miss that one in silence, and the trial cannot show that. A stall that the operator can end is the lesser harm. To have the node move to a later round needs votes that it has no reason to sign, and does nothing for stock nodes.

**Test.** None. Nothing in the node has changed.
