# M69. A validator that stopped cleanly during a plan was jailed and slashed

**Found by** the internal test of holds and notices, 9 January (record5/4).

**How it showed.** With a window of 100 blocks, staking jailed it long before `shed_after`. 0.2.0 had shed it at once. Never released.

**Cause.** [N5's fix](bug-N5-a-restart-costs-a-seat.md) left it seated, and its absence was counted.

**Fix.** One that is silent on its notice is treated as the shed are, for `shed_after`. If it cannot be shed then, its absence counts, since only jail would remove it.

**Test.** `TestALeaverIsNotJailedWhileItsSheddingIsPutOff`.

**Cost.** It is not paid for the blocks that it misses, even in a restart, as under 0.2.0.
