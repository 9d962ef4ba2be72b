# K4-3. The rollback test failed now and then, by its own fault

Found by the checks before 0.2.0, and traced by the internal test of the known bugs, January 2027.

**How it showed.** `TestAWrongExecutionsResultsAreNotServedAfterAStockBinarysRollback` failed 4 runs of 10 on busy cores. A search found a false event after the rollback, and that was listed as a wrong answer.

**Cause.** The test's faulty application marked every transaction. The hit was always the validator's lease, in a block below those that were rolled back.

**Fix.** It marks only payments. The test keeps every assertion, and now also requires that the search finds the false event before the rollback. An internal reviewer who had not written the change found it as strict.

**Cost.** None.
