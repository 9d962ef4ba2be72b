# J52. `join` leaves a `config.toml` that needs its variables

Found by the internal test of the operator's tools, 9 January (tools6/2). It is open.

**How it showed.** After `join` with `LARKSPURD_STATESYNC_RPC_SERVERS`, `comet unsafe-reset-all` without that variable failed with `rpc_servers is required`. `doctor --home` counted no RPC servers.

**Cause.** `saveSettings` turns state sync on and, since J50, saves no servers that a variable gave.

**No fix was built.** Saving the servers without their secrets is unsafe, since a key can be anywhere in an address. Still to try: have the `comet` commands skip the check of `[statesync]`.

**Test.** `TestJoinLeavesAConfigThatIsValidWithoutItsVariables`, marked as expected to fail.
