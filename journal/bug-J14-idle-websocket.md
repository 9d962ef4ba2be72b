# J14. One idle websocket held up every public client

**The cause.** CometBFT's websocket gives no sign of where a call ends, so the public's one turn was held from one read to the next. That included the wait for a client that did not read its answers, for 10 s.

**The fix.** A public address gets a small websocket of our own. Each call goes to the HTTP handler, which takes a turn for the work alone, and none while a broadcast or a search by hash waits. The answer is sent afterwards.
To end the turn whenever a write blocks would have been less code, but a slow reader could then have had its next calls worked on outside the budget.

**What it costs.** A call takes two turns, one of them to parse it. A client that does not read an event for 10 s loses its connection, and not just that subscription.

**The tests** are `TestAWebsocketThatDoesNotReadKeepsNoOtherPublicClientWaiting` and `TestAPublicWebsocketSubscribesCallsAndUnsubscribes`.

A review found that a client's pongs were read outside the budget, and its pings answered at no charge. Each is now followed by a rest of 100 ms (`TestAFloodOfPingsOrPongsIsReadSlowly`).
