# M23. A staking parameter halted a consumer

**Found by** the internal test of sources, January 2027 (sources/8).

**How it showed.** Under a provider, a change of `bond_denom` and one delegation made `BeginBlock` panic with a negative amount.

**Cause.** Rewards were divided by the bonded pool's balance of the new coin, which was less than the validators' tokens.

**Fix.** They are divided by the sum of those tokens. The same function took memory for `max_validators` validators, so the largest value ended every node with `out of memory`. It now iterates.

**Tests.** `TestNoParameterFailsABlockUnderAnySource` tries ten extreme settings under each of four sources, with fees, an absence and evidence.

**Cost.** None.
