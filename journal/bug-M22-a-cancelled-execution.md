# M22. On SDK 0.54, a cancelled optimistic execution stopped consensus

**Found by** the internal review of dependencies, January 2027.

**How it showed.** In a test of the ABCI calls: a node accepts a block, is asked to propose in the next round, and is then given the first block as decided. `FinalizeBlock` returned `context canceled`, on which CometBFT panics. It was not shown on real processes.

**Cause.** From 0.54 on `PrepareProposal` cancels the execution, and BaseApp keeps its error as that block's outcome.

**Fix.** If a proposal was accepted at that height, the wiring has BaseApp forget it before proposing, as it already did after a rejection. Doing so at every proposal would have logged a false error each time, since BaseApp also keeps the last block's execution.

**Tests.** `TestABlockIsDecidedAfterTheNodeHasProposedAnother`.

**Cost.** Such a block is executed again.
