# S3. A stop cut off websockets and gRPC-web, and their payments then ran

**Found by** the internal tests of transactions and of the record, January 2027 (transactions/2, record/2), and the design review (B3).

**How it showed.** A websocket was closed at once, and gRPC-web got an empty reply. A call that came during the stop got plain text in place of `catching up`.

**Cause.** The servers were closed first, and broadcasts answered afterwards.

**Fix.** [The order](bug-S1-a-grpc-connection-defeats-a-stop.md) is the reverse. A websocket is closed once its answers are written, and gRPC only after REST, since `GracefulStop` drops the calls that came by gRPC-web.
Every other call that is under way has its context ended, and is refused with `catching up` whatever it comes to. To pass on its own answer would be wrong: a search that is cut short may return what it has so far.

**Tests.** `TestAStopInAStallAnswersEveryInterfaceAndNoIdleConnectionHoldsItUp`, which fails at d4857e1e, and `TestAStopRefusesTheCallsThatAreWaitingAndGivesNoPartOfAnAnswer`, which hangs without the refusal.

**Cost.** A node that is stopping goes on answering queries for the few seconds of its first two steps.
