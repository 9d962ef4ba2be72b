# V176. `eth_feeHistory` was null for a block whose results the node lacks

**Found by** the internal test of the fixes for Ethereum and disks, 9 January (fixes9/4).

**How it showed.** A repaired node gave `null`, and no error, for a former block whose results were lost.

**Cause.** cosmos/evm passes on a missing block as no error, and the example did not stand before that method.

**Fix.** The example turns its null, which is never true, into an error.

**Test.** `TestARepairedNodeGivesAFormerBlocksOwnGasLimitOrAnError` asks for it too, and failed before.

**Cost.** None.
