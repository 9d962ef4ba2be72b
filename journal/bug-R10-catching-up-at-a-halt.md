# R10. At an upgrade's halt, Hermes could not upgrade a client

**Found by** the internal test of IBC, 9 January 2027 (ibc/4).

**How it showed.** A chain halted for an IBC upgrade to a new id. `hermes upgrade client` failed against each of our nodes, and worked against an unmodified one. The halt is the only time at which it can be done.

**Cause.** A halted node's `/status` named the upgrade's block, but with `catching_up` set, and Hermes builds no header from such a node.

**Fix.** A halted node clears that flag while it hears from its peers, and has been shown no block after the one that it refused. It still refuses the latest state.

**Tests.** `TestANodeThatHasHaltedWithItsChainIsNotCatchingUpUntilItIsAlone`, which failed before the fix, and `TestAHaltedNodeIsNotWithAChainThatHasGoneOn`.

**Cost.** Here alone the flag rests on no fresh signature. Halted nodes that are cut off together keep it clear after the chain has gone on, as unmodified nodes do, and a balancer will send them queries that they refuse. Hermes must run while its node still has a peer.
