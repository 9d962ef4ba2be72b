# V71. On a websocket, a transaction that comes early blocks all behind it

Found by the internal test of transactions, January 2027 (transactions/8), and that of the record (record/5).

**How it shows.** Its own predecessor is not read until it has been refused. Behind 39 such, another account's payment waited 82 s.

**Cause.** A socket reads no further call until this one steps aside, and a broadcast does that only after its admission.

**Fix.** A broadcast also steps aside as it begins to wait for its predecessor, or for room. In that case it has taken its place in line first, so a socket's calls keep their order, which CometBFT's mempool needs. A call that has stepped aside no longer counts as one of its address's connections.

A batch had the same flaw: one that listed 1 before 0 lost 1. At its first gap the pool now looks whether the rest is out of order, and if so the front end sorts that by sequence. A goroutine for each call was not built, since batches that overtake each other meet gaps all the time.

**Test.** `TestAnEarlyPaymentDoesNotKeepItsPredecessorOffAWebsocket`, `TestCallsThatStepAsideToWaitForRoomKeepTheirOrder` and `TestABatchMayListAnAccountsPaymentsInAnyOrder` fail without it.

**Cost.** A full mempool no longer slows a websocket's sender, until some 4,000 calls wait. They are refused after 8 s, as by HTTP. One that still waits to get in when its socket closes is not kept.
