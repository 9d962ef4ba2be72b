# B51. A sentry or a full node would not stop in a stall at the handoff

**Found by** an internal review.

**How it showed.** The new set stalled at L+1. A new validator's sentry was restarted, closed gRPC and REST, and never exited.

**Cause.** Every stock node outside the new set waited without limit, as an outgoing validator must.

**Fix.** A node whose key [the chain does not know](bug-B42-told-to-leave-while-needed.md) waits for 40 s plus four blocks' time.

**Weighed.** To exit at once would cut off an old validator that is stopped with its sentries, just when it has L to pass on.

**Cost.** A new validator that connects only after that time must get L from another node. The old validator still waits, and the guide says to stop its sentries last.

**Test.** The case `a sentry, in a stall at L` of `TestAStopWaitsForItsNoticeAndNoLonger`.
