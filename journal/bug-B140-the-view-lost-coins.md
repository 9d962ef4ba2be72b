# B140. The view passed on broadcasts that it had not read

Found by an internal review of 0.4.0 (links/2), 10 January 2027.

**How it showed.** A payment to a made-up address, with `tx_bytes` as a list of numbers, went through the view's REST with code 0. Nobody owns that address, so the coins were lost.

**Cause.** The view read a request with a parser of its own, ignored its errors, and passed on the client's text. So the screen was open wherever the node reads more, or otherwise. Reading CometBFT's and the gateway's parsers gave more such places: both spellings of `tx_bytes` at once, text after the JSON by REST or websocket, a path that ends in `:`, numbers in a URI or a form, a query string beside a form, `OPTIONS`, and a request with no path. `MsgCancelUnbondingDelegation` was not on the screen's list at all.

**Fix.** Every route decodes the request, screens the transaction, and writes a new request from those bytes. What cannot be decoded is refused. Every JSON-RPC call is written anew, since what the view takes for another call might be a broadcast to the node. For the same reason, a gRPC broadcast passes only its first message, `check_tx` is screened, no other connection is upgraded, and a path with dots is redirected and not passed on. The test does not cover those four.

**Weighed.** Teaching the old parser each spelling leaves the next one open. Sending every broadcast by one route of the node's would need `--node` to answer for REST and gRPC, in their formats.

**Tests.** `TestNoSpellingOfABroadcastGetsPastTheScreen` and `TestABroadcastThatTheViewCannotReadIsNotSent`.

**Cost.** One more encoding of each JSON-RPC request.
