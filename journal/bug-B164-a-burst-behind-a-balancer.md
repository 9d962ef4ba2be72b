# B164. One account's burst is half refused behind a load balancer (open)

**Found by** an internal review of 0.4.0, on real nodes.

**How it shows.** Behind a load balancer, one account's concurrent transactions commit at about 16 a second, and the rest are refused after 8 s. 168 of 300 concurrent calls to two nodes were refused.

**Cause.** Each sequence must cross between the nodes before the next is kept, and the wait is not renewed as the line moves.

**Not fixed,** and nothing was tried yet. Renew the wait whenever the account's next sequence rises.

**Test.** `TestAnEarlyPaymentWaitsWhileItsAccountsLineMoves` is marked as expected to fail.
