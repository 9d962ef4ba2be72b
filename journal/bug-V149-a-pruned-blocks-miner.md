# V149. A block whose state is pruned names no miner

Found by the internal test of the EVM example, 9 January 2027 (evm5/3).

**How it showed.** A node gives a block's `miner` as the validator's operator, and after pruning that state as zero, with no error.

**Cause.** cosmos/evm's `MinerFromCometBlock` takes any failure of `ValidatorAccount` for the zero address.

**Fix.** In `examples/evm/miners.go`, each block names its miner in the event `evm_miner`. That is kept with the block's results, without which no block is served, and is in no hash. The server's query is answered from the event, or else from the state. If both fail it gets an empty address, since cosmos/evm reports that, and would hide an error.

**Test.** `TestPruningDoesNotChangeABlocksMiner`.

**Cost.** One event in each block, and another read of the results for each block that is served. A block from before this fix gives `failed to get miner` once its state is pruned.

**Not built.** Asking the latest state for those blocks. It can name another operator, or none.
