# V72. A payment that comes early is refused after 3 s, not 8

Found by the internal test of transactions, January 2027 (transactions/4).

**How it shows.** With 1 s blocks, an account's second payment is refused if the first comes 5 s later.

**Cause.** `Pool.isNever` ends the wait at the first block after 2 s.

**Fix.** It waits its whole time. Blocks decide only whether the refusal names the expected sequence.

**Test.** `TestAnEarlyPaymentWaitsItsWholeTimeThoughBlocksCome` failed before.

**Cost.** A client whose sequence is simply too high hears so after 8 s. So [V71](bug-V71-an-early-payment-blocks-a-websocket.md) had to be fixed with it.
