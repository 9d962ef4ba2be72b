# S8. Batches and unfinished heads got past the RPC's 256 MB

**Found by** the internal test of inputs, January 2027 (inputs/2, and a lead on websockets).

**How it showed.** Thirty batches of zeros took 4 GB, and so did 5,000 unfinished addresses. They now take the node to 568 and 1,670 MB. The same megabytes as bodies, which were always counted, took 1.5 GB.

**Cause.** JSON was decoded before it was counted, by us and again by CometBFT, and only bodies of 256 KB or more took room.

**Fix.** One scan counts a request's values and depth first. To count only a batch's items would not do: 900 KB allocated 328 MB as a batch, but also 115 MB as an `id`.
The connection itself takes room for what it reads (`fair/intake.go`), which covers heads and websocket messages. A line of a head counts for 128 bytes more than its text, except under the RPC's own TLS, which hides the lines.
Bodies count from 32 KB, and a websocket's unread answers count too. `unconfirmed_txs` ends its list at 16 MB.

**Tests.** `TestARequestOfManyValuesIsRefusedBeforeItIsDecoded` and `TestWhatIsStillComingInTakesRoom` fail at d4857e1e. There are also `FuzzNoStringHidesOrAddsValues` and `TestTheListOfWaitingTransactionsIsBoundedInBytes`.

**Cost.** One more pass over each request, which was not measured. With `max_request_batch_size = 0`, a batch has at most some 10,000 calls.
