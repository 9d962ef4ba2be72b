# V178. The latest state is older if the chain speeds up (open)

**Found by** [an internal review](internal-review-29.md), which saw a latest state 3.7 s old where the manual allowed 3 s. One of [its two possible causes](a-shorter-path.md#a-latest-state-37-s-old) was fixed, and this is the other.

**Cause.** A node answers until its next block is 3 s overdue, by the pace of the last 16. If that block comes sooner, as in a burst on fast nodes, a node that is cut off goes on for the difference as well. That is at most the usual time between blocks.

**Not built.** Counting 3 s from the last block would use up the margin for a clock that is 2 s fast. A chain of slow blocks would then need signed word between its blocks, as an idle one has.

**What to do.** Read the height in the answer, or name one.

**Test.** `TestTheLatestStateIsAtMostThreeSecondsOldThoughTheChainSpeedsUp` is marked. It runs the clock's model, and not real processes.
