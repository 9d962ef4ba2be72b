# R15. A call by websocket goes on after its client has gone

Found while [R9](bug-R9-a-search-held-every-match.md) was checked. Forty clients each began a search and left. By HTTP the node then used no more CPU than when idle, and by websocket 3 s more.
The socket is not read during a call, so its closing is not seen. Reading ahead would also cancel a broadcast whose sender closes at once, so that needs more care.
Open: not yet tried. `TestACallByWebsocketEndsWhenItsClientHasGone` shows it.
