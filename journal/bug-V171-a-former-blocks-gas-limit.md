# V171. A repaired node gave a false gas limit for its former blocks

Found by the internal test of the operator's tools, 9 January (tools8/4).

**How it showed.** After a repair, `eth_getBlockByNumber` gave `gasLimit` 0xffffffff for the blocks in `history/`, with no error.

**Cause.** The shelf served blocks and results, but not `consensus_params`. cosmos/evm only logs that failure, and goes on with a default.

**Fix.** `consensus_params` also looks on the shelf, and checks what it finds against the block's header. If a shelved block's parameters are lost, the client that `PostSetup` is given refuses that block's results, so the EVM's server fails.

**Tests.** `TestDamageCostsNoBlocks` now asks for the parameters. `TestARepairedNodeGivesAFormerBlocksOwnGasLimitOrAnError` is in the EVM example.

**Cost.** One more read for each shelved block that an EVM serves. One whose parameters are lost has no receipts or logs there either.
