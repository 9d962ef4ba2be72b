# B104. A clock that was set back during a cut made an old state pass for the latest

**Found by** an internal review's record of clients, on real nodes whose processes alone had a wrong clock.

**How it showed.** A full node was cut off for 5.5 s, and its clock was stepped back by 60 s meanwhile. When the buffered blocks came, it served states that were 5 to 13 s old as the latest. All its peers were ours, and one of its servers had the right time.

**Cause.** The node takes the validators' time from the block that came soonest, and kept that as a lead over its wall clock. After the step, the first old block seemed to come early, and became the measure. A node that is near the validators asks no server.

**Fix.** The node sees each step, as the difference between its wall clock and its steady one. It keeps how late the soonest block would be by the wall clock as it now is, and adds to the lead whatever would make that block early.

To add every backward step to the lead was the first idea. A fast clock that is set right would then leave the node refusing, until a restart if it has no synchronised clock and no path to the validators. `TestANodeAnswersAtOnceWhenItsFastClockIsSetRight` holds that case.

**Test.** `TestOldBlocksAreNotRecentThoughTheClockWasSetBackDuringTheCut` failed before. The review's script no longer shows it.

**Cost.** After a backward step of seconds, the node refuses queries of the latest state until its next block.
