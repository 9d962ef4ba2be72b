# M39. `query-gas-limit` also limited the node's own queries, so it never became ready

**Found by** the internal test of users, January 2027 (user/3).

**How it showed.** With a limit of 200,000, a joiner stayed in `filling_archive`, and so sent no heartbeat.

**Cause.** The archive, the heartbeat and the metrics asked through the application's `Query`, as clients do.

**Fix.** All three ask through `api.OwnQueries`, which marks the request, and the router's hook gives a marked one an infinite meter.
Taking any query with no known client for the node's own would have been shorter, but a path that forgot to name its client would then have no limit.

**Test.** `TestTheClientsLimitOfGasDoesNotKeepAJoinerFromBeingReady`, which also checks that a client is still limited.

**Cost.** None.
