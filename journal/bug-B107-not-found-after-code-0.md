# B107. Just after code 0, a lookup said "not found"

**Found by** an internal review of 0.4.0, on standard and fast nodes behind stock validators.

**How it showed.** With blocks of 12 s, every wallet that looked its payment up after code 0 was told `not found up to height N`, by REST with status 404.

**Cause.** Stock validators confirm a block's results only by the next block. A broadcast gave up waiting for that after 10 s, and gave code 0. The lookup assumed that code 0 comes only for a confirmed block, and denied a transaction that it had in hand.

**Fix.** Both halves are mended, since a call can still get code 0 early, as when too many are waiting.

- Code 0 waits for the confirmation for as long as the call may wait at all. The separate limit is gone.
- A lookup of a transaction that a block has run, by the index or by the mempool's record, never says `not found`. `GetTx` and searches by hash wait for the block. `tx` says `catching up` at once, since its callers poll, and it has no seat among the waiting calls.

**Tests.** `TestCodeZeroWaitsForTheBlockThatConfirmsIt` and `TestACommittedPaymentIsNotDeniedWhileItsBlockIsUnconfirmed` failed before.

**Cost.** If the chain stalls just after a payment's block, behind stock validators, its code 0 comes after up to a minute, and not 10 s.
