# C51. A courier could not update an upgraded client if stake had moved

Found by the internal test of IBC, 9 January (ibc/2).

After a counterparty's IBC upgrade the client stayed where it was, with `no_path`, and no packet was carried. Hermes failed in the same way.

**Cause.** `Client.Trust` sought the trusted set one above the client's height. An upgrade's stand-in names the set of an earlier block.

**Fix.** That set is now found by the stand-in's date, and checked by its hash. Since other relayers cannot find it, a courier updates an upgraded client at once, as the need `upgrade`. That costs one header for each upgrade.

**Test.** `TestAnUpgradedClientIsUpdatedThoughStakeMoved`.
