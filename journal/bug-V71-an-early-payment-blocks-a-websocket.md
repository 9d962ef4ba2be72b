# V71. On a websocket, a transaction that comes early blocks all behind it

Found by the internal test of transactions, January 2027 (transactions/8), and that of the record (record/5).

**How it shows.** Its own predecessor is not read until it has been refused. Behind 39 such, another account's payment waited 82 s.

**Cause.** A socket reads no further call until this one steps aside, and a broadcast does that only after its admission.

**Fix.** A broadcast also steps aside as it begins to wait for its predecessor. A call that has stepped aside no longer counts as one of its address's connections.

A batch had the same flaw: one that listed 1 before 0 lost 1. At its first gap the pool now looks whether the rest is out of order, and if so the front end sorts that by sequence. A goroutine for each call was not built, since batches that overtake each other meet gaps all the time.

**Test.** `TestAnEarlyPaymentDoesNotKeepItsPredecessorOffAWebsocket` and `TestABatchMayListAnAccountsPaymentsInAnyOrder` fail without it.

**Cost.** One that still waits for its predecessor when its socket closes is not kept.

## While a mempool stays full

Each of a socket's calls still waited its 8 s in turn, so ten took 80 s. To step aside for that too [was worse](bug-V81-a-socket-filled-the-line.md).

**Fix.** For a second after a call has waited for room in vain, those behind it on its socket do not wait.

**Test.** `TestASocketsCallsWaitOnlyOnceForAMempoolThatStaysFull` fails without it. It now uses a real socket, with either mempool.

**Cost.** A client that sends again within that second is refused at once.
