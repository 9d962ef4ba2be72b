# M93. While the bonded pool is short, staking changes no seat (open)

**Found by** reading the fix for [M74](bug-M74-a-short-pool-halts.md), and by the internal test of the module's latest fixes, 9 January (chain5/8).

**How it shows.** Governance changes `bond_denom` while stake is bonded. A validator of 30% signs twice, and keeps its seat. Nobody is bonded or unbonded, and no unbonding completes, until the coin is set back or the pool is funded.
Once one slash for downtime fails, nobody's missed blocks are counted. An unmodified chain halts instead.

**Cause.** Staking burns and moves stake in the present `bond_denom`, which the pool lacks. The module undoes the step that fails.

**Done.** The chain now raises its alarm while staking is in power and that pool is short, so `status` and `doctor` show it. Before, `doctor` found nothing.

| Weighed, and not built | Why |
|---|---|
| Undo M74's fix | A halted chain cannot vote the coin back. |
| Leave the jailed out of staking's offer | It misses an offender whose slash failed. And the upgrade that adopts the module would fail if another module had just jailed someone after staking's end of the block. |
| Refuse every change of `bond_denom` that strands stake | Left to try. A chain with no plan would then refuse what an unmodified one accepts. |

**Test.** `TestAJailedValidatorLosesItsSeatThoughThePoolIsShort` is marked. `TestDowntimeThatCannotBeSlashedHaltsNoChain` checks the alarm.
