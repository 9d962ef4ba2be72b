# T84. On an upgraded chain, one bad bit in an old block ended a node

Found by the internal test of upgrades, January 2027 (upgrades/1).

**How it showed.** The scrub set all of a validator's databases aside. It then exited at every start, since one binary cannot replay such a chain, and the chain stalled.

**Cause.** The scrub, and the repair of what a request has met, wait for a peer that could mend the node. Any peer with every block counted, whether or not this node could replay them.

**Fix.** Blocks count only if a start would replay them: with no upgrade, a genesis file of the operator's, and state sync off. A snapshot counts only from the upgrade's height on, and the swarm two blocks later. A change of binaries at a `halt-height` is now noted as an upgrade too, if the binary's first block migrates the module.

**Test.** `TestANodeThatCannotReplayKeepsItsDataThoughAPeerHasEveryBlock` failed before.

**Cost.** Such a node looks for no damage until it has `rpc_servers` and a peer with a later state. A change at a `halt-height` that leaves this module's version alone is still not noted.
