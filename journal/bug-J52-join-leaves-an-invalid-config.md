# J52. `join` left a `config.toml` that needed its variables

Found by the internal test of the operator's tools, 9 January (tools6/2).

**How it showed.** After `join` with `LARKSPURD_STATESYNC_RPC_SERVERS`, `comet unsafe-reset-all` without that variable failed with `rpc_servers is required`. `doctor --home` counted no RPC servers.

**Cause.** `saveSettings` turns state sync on and, since J50, saves no servers that a variable gave.

**Fix.** If the file would name under two servers, `join` fills it up with `http://given-by-a-variable.invalid`. CometBFT accepts that, and neither the node nor the doctor dials it. The doctor says that it could not count the servers.

**Tests.** `TestJoinLeavesAConfigThatIsValidWithoutItsVariables` was marked. `TestAHomeThatJoinedByVariablesIsResetWithoutThemAndStartedWithThem` runs the commands, and failed before.
J51's test required an empty `rpc_servers`, and now requires exactly the stand-ins.

**Cost.** An unmodified daemon, or 0.2.0, takes the stand-in for a server that is down.

**Not chosen.** Saving the servers without their secrets is unsafe, since a key can be anywhere in an address. If the `comet` commands skipped their check, the file would still be invalid for CometBFT's own tools, and the doctor would still be wrong.
