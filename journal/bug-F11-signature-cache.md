# F11. One good signature vouched for a forged one

**How it showed.** Where the ante handler was called without `TxBytes`, a signature of 64 zeros passed once a true one of that account had.

**Cause.** The cache was keyed by the context's bytes, and not by the transaction that was being checked.

**Fix.** It is keyed by that transaction, encoded anew. Skimming needed no change: it checks the very bytes that are its key.

**Test.** `TestAGoodSignatureVouchesForNoOtherTransaction`.

**Cost.** One copy of the transaction for each check.
