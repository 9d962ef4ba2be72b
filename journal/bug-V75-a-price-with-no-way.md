# V75. A node can know the validators' price, and yet have no way to them at it

**Closed after 0.3.0,** by [deleting the mechanism](code-0-means-committed.md). Code 0 now comes only with the block. `TestNoCodeZeroIsGivenBehindADearerSentry` shows that. What follows describes 0.3.0.

Found by an internal test of these fixes, 9 January 2027 (custody2/1 and 2). It is what the fix of [V55](bug-V55-code-0-below-the-validators-price.md) left.

**How it shows.** Behind a sentry that asks more than the validators, a payment gets code 0 and no block. Either the sentry raised its price after it had passed a quote on, or a block had shown the price of a payment that was also sent by another way.

**Cause.** A quote counts for 1,000 blocks whatever becomes of its way, and a block shows no way at all.

**What is fixed.** A sentry with a small `max_tx_bytes` passed quotes on too. `TestNoQuoteComesThroughANodeThatTakesOnlySmallerTransactions` failed before. A transaction of over 1 MB now waits for its block, unless blocks have shown that size.

A dearer sentry of ours now takes and passes on what its configured peers owe, as [V55](bug-V55-code-0-below-the-validators-price.md#a-rise-after-the-code-0) says. Both scripts' payments are committed after 17 s. `TestCodeZeroGetsPastADearerSentry` fails without it. So until its quotes lapse after a sentry raises its price, the nodes behind it still get payments through at the validators'.

**Not built.** To count a quote only while a peer that sent it is connected. Two RPC nodes send it to each other, and a sentry that is down is no sign of a new price.

A quote is now renewed after four blocks and 10 s, and lapses after 16 blocks and 40 s. So a node gives code 0 for that long after a way has closed, where it did for up to 1,000 blocks. `TestAQuoteThatIsNotRenewedLapsesWithinAMinuteButNotInAStall` fails without it.
With 180 validators that costs each node up to 18 verifications a second. A node that stays further behind than that has no quotes.

**Still open.** The sentry may be unmodified, or have configured no holder. Its price still holds then, and the node cannot see it: such a sentry answers nothing, and may raise its price just after the code 0. Only a wait for every block would end that. `TestAQuoteStopsCountingOnceItsWayHasClosed` is marked.

**Why no fix is possible with receipts.** Take two runs that are the same until the receipt has come, with the payment still on its way to the sentry. In the second, the sentry then restarts with a higher price. The node has seen the same in both, however fresh its quotes, so it gives code 0 before the block in both or in neither. Neither is `broadcast-waits-for = "block"`.
Afterwards an unmodified sentry refuses whatever it is sent. One of ours that has not configured the holder [cannot tell it from a spammer](bug-V55-code-0-below-the-validators-price.md#why-the-rest-stays-open), as the attempt there showed.
A waived price is the same: a block that took a payment at the validator's price, and one that took it by a waiver, can be the same bytes, and a node with no quotes sees nothing else.

**An internal reader accepted this only in part,** on 9 January: for a rise after code 0. Counting only quotes in `Met` would close the cases of a sentry that was always dearer and of a waived price, but a node with no quotes would then wait for blocks. That was not built.
The marked test shows only the time until a quote lapses, and not those two cases.
