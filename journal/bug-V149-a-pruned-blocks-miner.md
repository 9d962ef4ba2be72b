# V149. A block whose state is pruned names no miner (open)

Found by the internal test of the EVM example, 9 January 2027 (evm5/3).

**How it showed.** A node gives a block's `miner` as the validator's operator, and after pruning that state as zero, with no error.

**Cause.** cosmos/evm's `MinerFromCometBlock` takes any failure of `ValidatorAccount` for the zero address.

**Open.** Two small fixes were weighed, and neither was tried. An error would have a pruning node refuse every older block, though the rest of it is right. The latest state can name another operator, or none. A right fix stores each block's miner outside the state.

**Test.** `TestPruningDoesNotChangeABlocksMiner`, marked as expected to fail. `make evm-test` runs it.
