# T91. A joiner waited for the height of a plan that had been replaced

Found by the internal test of the fixes of data, 9 January (data3/2).

**How it showed.** Its snapshot had an upgrade planned for height 1,000,000, which governance had since brought forward to 90. It passed over every later snapshot.

**Cause.** The old state's plan was taken for the lowest height of any use, and never read again.

**Fix.** While it waits, the node asks its RPC servers for the plan every 5 s, with a proof. It follows a plan that has moved. If the plan is proven gone, any state from that height on will do. The first try took the next upgrade's plan for its own, so it also compares x/upgrade's count of upgrades. With no proof it keeps waiting. Ignoring the plan would spend the day's one refetch on another state that is too early.

**Test.** `TestAJoinerDoesNotWaitForAPlanThatWasReplaced` and `TestAJoinerDoesNotWaitForThePlanOfTheNextUpgrade` failed before.

**Cost.** The node may pass over one snapshot that would have done.
