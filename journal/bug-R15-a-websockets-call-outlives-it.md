# R15. A call by websocket goes on after its client has gone

Found while [R9](bug-R9-a-search-held-every-match.md) was checked. Forty clients each began a search and left. By HTTP the node then used no more CPU than when idle, and by websocket 3 s more.

**Cause.** The socket was not read during a call, so its closing was not seen.

**Fix.** Once a call has run for 250 ms, the socket waits for the head of the next message, and ends its calls if that fails. A broadcast is left out, so one whose sender closes at once is still admitted. A client that has sent another message behind the call is seen to have gone only after it.

**Test.** `TestACallByWebsocketEndsWhenItsClientHasGone` failed before.
