# J53. `start` lost the servers and peers that `join` had from its flags' variables

Found on 9 January, by reading the changelog against [J51](bug-J51-join-saves-its-own-flags-variables.md)'s fix.

**How it showed.** After `join` with `LARKSPURD_CHAIN_RPC` and `LARKSPURD_PEERS`, a `start` with the same variables had no servers and no peers. Nor had the `join` itself, once it had restarted itself for a repair. The changelog said that the same variables would do.

**Cause.** 0.2.0 saved both. J51's fix stopped that, but only a `join` that prepares the home read them.

**Fix.** `start`, and a `join` that has restarted itself, read the two variables too.

**Tests.** `TestAHomeThatJoinedByVariablesIsResetWithoutThemAndStartedWithThem` and `TestAJoinerThatRestartsItselfKeepsThePeersAndServersOfItsVariables`. Both failed before.

**Cost.** At `start` these two now override the settings, as they do at `join`, where 0.2.0 ignored them. The changelog says so.
