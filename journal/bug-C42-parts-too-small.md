# C42. With many endpoints and a small budget, no gas opened at the real handoff

Found by an internal tester of [C32's fix](bug-C32-a-false-chains-handoff.md), which caused it.

**How it showed.** With a `daily_gas` of 100 million, 20 honest endpoints of the chain and two of the link, and one down on each, a courier carried none of 581 waiting packets after a handoff. Nineteen parts were open.

**Cause.** Each part was a budget of its own, and nothing is tried with under 4 million gas left. So every part left that much unspent, and these had only 3.75 million.

**Fix.** A part may be overdrawn by one message, for as long as the other open parts together have that much left. The day's limit holds as before. The part that is charged is the least used of those that can still pay.

To pool the open parts outright would let a liar's, spent early, use up the free half of an honest one's.

[C45's fix](bug-C45-dear-packets-and-small-parts.md) has since replaced the overdraft, and with it the cost and the small batches below.

**Test.** `TestPartsThatAreSmallerThanOneTransactionAreSpentTogether` failed before.

**Cost.** Liars with several endpoints can overdraw each of their parts by one message.

**Limits.** The open parts together must hold 4 million gas. A transaction is charged to one part, so small parts mean small batches.
