# S18. A gRPC client with an open stream was hung up on

**Found by** the internal test of these fixes, 9 January (answers2/1). The fix of [S10](bug-S10-grpc-and-rest-had-no-total.md) caused it.

**How it showed.** A client kept a reflection stream open, and asked for balances one at a time. Call 12,920 failed with `Socket closed`.

**Cause.** A connection gave back its room only when no request was coming in, and an open stream always counts as one.

**Fix.** Each call gives back its own charge once its request has come. gRPC does not report HTTP/2's own bytes, which would have filled the room more slowly, so the connection counts those and gives them back too.

Counting a stream as arrived after each message was rejected: any number of streams could then each hold most of a message for free.

**Tests.** `TestCallsBesideAnOpenStreamGiveBackTheirRoom` fails without the fix. `TestAllButMessagesIsOverheadHoweverItIsRead` checks the count.

**What is left.** A stream's own messages stay charged until it ends. So do the bodies of requests that are never read, such as those to an unknown method.
