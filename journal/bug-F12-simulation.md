# F12. Any client's simulation held up blocks for seconds

**How it showed.** An empty block waited until a simulation of 65,000 messages had ended.

**Cause.** BaseApp simulates on a branch of the stores that blocks are written to, so the simulation held their lock.

**Fix.** The first simulation after a commit moves BaseApp's check state to a branch of the committed version. Each holds the lock only until BaseApp has branched that for it, and is decoded before it takes the lock.

**Test.** `TestAStrangersSimulationDoesNotHoldUpABlock`.

**Cost.** One more use of BaseApp's private field `checkState`. A simulation no longer sees what a `PrepareCheckStater` has written, as the mempool's checks never did. On stock IAVL its reads wait while a block is executed.
