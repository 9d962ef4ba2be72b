# V111. A fast node gave code 0 to a payment whose fee could not be paid

**Found by** the internal test of the fixes for transactions, 9 January.

**How it showed.** An account with 11,000 sent fees of 10,000 and 2,000 in one batch. The second got code 0, and failed in its block. Standard nodes refused it.

**Cause.** The typed check takes each waiting predecessor to pay the same fee as the payment in hand.

**Fix.** The pool uses it only if the predecessor was admitted that way too, and pays no more, in the same denomination. Otherwise the ante handler judges.

**Test.** `TestAFastNodeCountsWhatAnEarlierPaymentsFeeTakes`.

**Cost.** Once an account's fee falls, or it sends something else, its payments are checked at the SDK's speed until none of them waits.

**Not tried.** A predecessor that has waited across a block: `tryAfterTyped` shows the ante handler only those since the last one. `FuzzTypedExecution`'s oracle still makes the check's own assumption.
