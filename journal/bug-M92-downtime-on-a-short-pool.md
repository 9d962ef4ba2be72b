# M92. After a change of `bond_denom`, downtime halted the chain

**Found by** the internal test of the module's latest fixes, 9 January (chain5/9).

**How it showed.** A validator of 10% missed half a window, and the block failed with `insufficient funds`.

**Cause.** Its slash burns from the bonded pool. The fix for [M74](bug-M74-a-short-pool-halts.md) guarded only the end of the block.

**Fix.** On that error alone, slashing's part of the block is undone, and tried again in the next.

**Test.** `TestDowntimeThatCannotBeSlashedHaltsNoChain`.

**Cost.** Until the pool is mended, no downtime is punished: see [M93](bug-M93-a-short-pool-freezes-staking.md).
