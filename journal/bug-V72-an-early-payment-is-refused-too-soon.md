# V72. A payment that comes early is refused after 3 s, not 8

Found by the internal test of transactions, January 2027 (transactions/4).

**How it shows.** With 1 s blocks, an account's second payment is refused if the first comes 5 s later.

**Cause.** `Pool.isNever` ends the wait at the first block after 2 s.

**Open: not yet tried.** It should follow [V71](bug-V71-an-early-payment-blocks-a-websocket.md), which a longer wait would make worse. `TestAnEarlyPaymentWaitsItsWholeTimeThoughBlocksCome` is marked.
