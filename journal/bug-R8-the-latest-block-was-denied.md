# R8. gRPC and REST denied the block that they had just called the latest

**Found by** the internal test of answers, January 2027 (answers/1).

**How it showed.** After `GetLatestBlock`, asking for that height gave `requested block height is bigger then the chain length`: in 2% of tries when idle, and up to 18% under load.

**Cause.** The SDK takes the chain's length from `/status`, which we lower to the vouched height. The latest block is the last one stored.

**Fix.** That service is told the stored height. Holding the call until the block is vouched for was rejected: a block is final once stored, and in a stall it would have been refused.

The same words were false on a node that was cut off, of any block beyond its own. `GetBlockByHeight`, `GetValidatorSetByHeight` and `GetBlockWithTxs` now say `catching up` then. The last also waits for a block that is stored and not yet executed.

**Test.** `TestInAStallABlockThatIsNotVouchedForIsNeitherOmittedNorDenied`, which failed in both ways before the fix.

**Cost.** None found.
