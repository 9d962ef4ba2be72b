# V56. With `keep-invalid-txs-in-cache`, a code 0 did not survive a flush

Found by the internal test of transactions, January 2027 (transactions/3).

**How it showed.** A valid payment was not committed 30 blocks after both holders were flushed.

**Cause.** The first offer after a flush is refused, since the check state has counted the sequence. CometBFT's cache then kept the hash, and the application was never asked again.

**Fix.** The node turns that setting off in CometBFT's copy.

**Test.** `TestARefusalIsNeverRemembered` failed before.

**Cost.** An operator who had set it pays a check for each repeat of an invalid transaction, as by default.
