# U1. A clean restart turned the live checks off

**How it showed.** A run whose only link never crossed L passed, because two new validators had been restarted with `leave` and a `for`.

**Cause.** The audit took every `leave` to last for ever, and so believed that the chain had no quorum from then on.

**Fix.** A `leave` ends when the record says that it was undone, like any other fault, and a drain may not end under one that was to be.

**Test.** `TestALeaveThatWasUndoneExcusesNothingAfterwards`. The record of that run, audited again, fails.

**Cost.** None.
