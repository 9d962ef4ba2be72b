# V104. An old validator that restarted forgot that it was one

**Found by** the internal test of transactions, January 2027, by reading.

**How it showed.** In a test, an old validator that started after its release gave receipts, and was content with another's. From a minute after the handoff, code 0 could so rest on two nodes that are about to go.

**Cause.** Only the process's memory said that it had been in a set.

**Fix.** A node that is released also looks for its key in the set of ten minutes before. If it cannot read that, it takes itself to have served.

**Tests.** `TestAnOldValidatorThatRestartsAfterTheHandoffStillGivesNoReceipt` fails without it. `TestRestartedOldValidatorsGiveNoCodeZeroByThemselves` runs real nodes.

**Cost.** The ten minutes begin again at such a restart.
