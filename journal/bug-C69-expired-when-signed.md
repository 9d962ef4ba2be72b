# C69. A lagging endpoint got only expired transactions

Found by the internal test of the fixes of links, 9 January 2027 (links3/1).

**How it showed.** A counterparty's one endpoint read from 110 blocks back, and passed transactions to a current node. L never reached the client.

**Cause.** The fix of C67 gave each transaction 100 blocks from the endpoint's height, which was in the past.

**Fix.** The lifetime starts where the chain is reckoned to be: the endpoint's height, plus its header's age divided by the time that its last ten blocks took each.
Reading the height from the refusal was rejected. A node that is itself behind refuses nothing, and a lag of 99 blocks would still leave a lifetime of one.

**Test.** `TestAnEndpointThatLagsByALifetimeGetsNoExpiredTransaction` failed before.

**Cost.** One more query when the header is old. A transaction that is signed in a halt, or by a clock that is fast, lives that much longer. A slow clock hides as much of the lag.
