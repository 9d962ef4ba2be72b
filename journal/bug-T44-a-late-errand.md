# T44. A killed node's errand got in the way of the next

**How it showed.** Found by an internal tester. About one start in 200 of a joiner that was killed at random ended with "failed to initialize database": it was locked, or half made. The next start was fine.

**Cause,** by reading. An errand that was still starting when its node was killed found the request in its pipe, and could open the database of snapshots before it noticed that the pipe had ended.

**Fix.** An errand first writes to its node, which fails if that is gone.

**Test.** `TestAnErrandDoesNotBeginIfItsNodeIsGone` fails without the fix. The loop of kills was not run again.

**Cost.** None.
