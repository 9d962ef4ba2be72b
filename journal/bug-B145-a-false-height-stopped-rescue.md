# B145. One false height in a search stopped a lane's rescue for good

Found by an internal review of 0.4.0 (links-2), 10 January 2027.

**How it showed.** An endpoint said that the waiting packets were at height 2^63-1. They were then neither delivered nor refunded.

**Cause.** The walk's count of heights overflowed, and never ended. Every pass waited for that walk, whichever endpoint had its turn.

**Fix.** No walk goes to such a height. Since an endpoint can draw one out in other ways, a walk also ends after a minute, and a pass waits only for one that began with its own endpoint.

**Weighed.** Giving up a walk that finds nothing would not do, since a liar can feed it a false event now and then.

**Test.** `TestAFalseHeightInASearchDoesNotStopRescue`.

**Cost.** A long backlog may be walked through two endpoints at once.
