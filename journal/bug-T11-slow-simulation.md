# T11. A slow simulation stopped consensus on the chunked store

**How it showed.** A simulation iterated until its version was pruned, and the next block panicked with `the store failed earlier`.

**Cause.** Any failed read of the working version was taken for a block's, and remembered.

**Fix.** A read that fails because its version is gone panics alone. A block reads only the latest version. Other failures, and all of writes, are still remembered.

**Tests.** `TestASlowSimulationDoesNotStopTheNode`, `TestASimulationThatOutlastsItsVersionFailsAloneAndDoesNotStopTheBlocks`.

**Cost.** None.
