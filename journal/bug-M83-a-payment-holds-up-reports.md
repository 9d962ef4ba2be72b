# M83. A former stock consumer sent no report while its payment failed

**Found by** reading, in the internal test of hubs, January 2027. The test below then showed it.

**How it showed.** While the payment failed, as with transfers off, a queued report of downtime stayed queued.

**Cause.** The payment came first, and a failure undoes the whole turn.

**Fix.** A report comes first, and has the turn to itself. The channel still stays open until the provider is paid.

**Test.** `TestAPaymentThatFailsHoldsUpNoReport`.

**Cost.** Each report puts the payment off by one interval.
