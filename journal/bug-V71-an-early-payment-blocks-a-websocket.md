# V71. On a websocket, a transaction that comes early blocks all behind it

Found by the internal test of transactions, January 2027 (transactions/8), and that of the record (record/5).

**How it shows.** Its own predecessor is not read until it has been refused. Behind 39 such, another account's payment waited 82 s.

**Cause.** A socket reads no further call until this one steps aside, and a broadcast does that only after its admission.

**Open: not yet tried.** `TestAnEarlyPaymentDoesNotKeepItsPredecessorOffAWebsocket` is marked.
