# V82. Two batches waited for each other

Found by an internal test of these fixes, 9 January 2027 (txs3/4).

**How it showed.** An idle node got the batches [A1, B0] and [B1, A0] at once. After 8 s it refused A1 for want of A0.

**Cause.** A batch is admitted in order, and was sorted only if one account's payments were out of order within it.

**Fix.** At its first gap, a batch is sorted by sequence whatever the accounts. A wait is then always for a lower sequence, so no circle can form.

**Test.** `TestTwoBatchesDoNotWaitForEachOther` fails without it.

**Cost.** Different accounts' payments in such a batch may be admitted in another order than they were listed.
