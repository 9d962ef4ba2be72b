# V108. `check_tx` said that a transaction wants no gas

**Found by** the internal test of answers, January 2027.

**How it showed.** `gas_wanted` was 0, where an unmodified node gives the transaction's limit.

**Cause.** A backend's check returns only its refusal, and the route added nothing.

**Fix.** The route reads the limit from the transaction.

**Test.** `TestCheckTxLeavesNoTrace` fails without it.

**Cost.** Each such call decodes once more.
