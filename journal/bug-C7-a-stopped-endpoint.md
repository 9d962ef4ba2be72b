# C7. One endpoint that had stopped turned rescue off

The courier changes endpoint every 30 s. At a stopped one a packet was not pending, so its wait began again, and a patience of over 30 s never ran out.

A lane now remembers the last 10,000 messages that vanished. One that returns keeps its wait, and takes back the belief that others were at work. A lane or a route that is not listed is kept for some minutes.
No endpoint is ruled out by its height, so a false high header disqualifies none, and a wait that began in the future begins now.

`TestAnEndpointThatHasStoppedAtAHeightDoesNotPreventRescue`, `TestAWaitOutlastsAnEndpointThatHidesThePacket` and `TestOneHeaderFromTheFutureDoesNotPutOffRescue` show it. Nothing is carried during the stopped endpoint's turn.
