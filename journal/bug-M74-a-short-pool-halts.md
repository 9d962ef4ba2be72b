# M74. A bonded pool that was short halted the chain

**Found by** an internal test of 9 January, on 0.2.0.

**How it showed.** A little of another coin was bonded while `bond_denom` named it. The only staker then signed twice, and the block failed with `insufficient funds`, even with a list in power.

**Cause.** Staking's end blocker moves a jailed validator's tokens between its pools, and returns the bank's error.

**Fix.** On that error alone, staking's end of the block is undone, logged, and tried again in the next.

**Test.** `TestABondedPoolThatIsShortHaltsNoChain`.

**Cost.** Until the pool is mended, nobody is bonded or unbonded, and no unbonding completes. If staking is in power, a jailed validator keeps its seat for that long. An unmodified chain halts.

That cost is the open bug [M93](bug-M93-a-short-pool-freezes-staking.md).
