# V65. A crowded node said `has not kept` of a payment that it had kept

Found by the internal test of transactions, January 2027 (transactions/6).

**How it showed.** A payment had code 0, and was sent again behind 750 waiting clients. It was denied, and then committed.

**Cause.** A crowded or stopping node refused without a look at the bytes.

**Fix.** It looks first, without waiting. What it holds "may still take effect", and what can no longer run "may have been saved". A verdict that waited in vain for its block to be vouched for had the same words, and has them no more.

**Test.** `TestANodeThatReadsNoMoreDeniesNothingThatItHasKept` failed before.

**Cost.** A hash and a read of the account for each such refusal.
