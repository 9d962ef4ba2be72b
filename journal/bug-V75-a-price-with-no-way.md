# V75. A node can know the validators' price, and yet have no way to them at it

Found by an internal test of these fixes, 9 January 2027 (custody2/1 and 2). It is what the fix of [V55](bug-V55-code-0-below-the-validators-price.md) left.

**How it shows.** Behind a sentry that asks more than the validators, a payment gets code 0 and no block. Either the sentry raised its price after it had passed a quote on, or a block had shown the price of a payment that was also sent by another way.

**Cause.** A quote counts for 1,000 blocks whatever becomes of its way, and a block shows no way at all.

**What is fixed.** A sentry with a small `max_tx_bytes` passed quotes on too. `TestNoQuoteComesThroughANodeThatTakesOnlySmallerTransactions` failed before. A transaction of over 1 MB now waits for its block, unless blocks have shown that size.

**Open: not yet tried.** To count a quote only while a peer that sent it is connected would not do, since two RPC nodes send it to each other. A fix that would also mend V55's rest is for what is owed, and passed over, to go from peer to configured peer without their prices. That goes around an operator's setting, and needs a waiver in both mempools' rechecks.
`TestAQuoteStopsCountingOnceItsWayHasClosed` is marked.
