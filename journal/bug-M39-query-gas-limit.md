# M39. `query-gas-limit` also limits the node's own queries, so it may never become ready

**Found by** the internal test of users, January 2027 (user/3).

**How it showed.** With a limit of 200,000, a joiner stayed in `filling_archive`.

**Cause.** The archive and the heartbeat ask through the application's `Query`, as clients do.

**Open:** not yet tried.

**The marked test** is `TestTheClientsLimitOfGasDoesNotKeepAJoinerFromBeingReady`.
