# J51. `join` saved the variables of its own flags

Found by the internal test of the operator's tools, 9 January (tools6/1).

**How it showed.** A password in `LARKSPURD_CHAIN_RPC` ended up in `config.toml`. `LARKSPURD_PEERS` was saved too.

**Cause.** J50's fix took any value of `--chain-rpc` or `--peers` for given on the command line. The SDK fills those from variables too.

**Fix.** Each is saved only if it was on the command line.

**Test.** `TestJoinSavesItsOwnFlagsOnlyFromTheCommandLine`, which failed before.

**Cost.** A later `start` needs the same variables. It did not read them, which was [J53](bug-J53-start-ignores-joins-variables.md), and [J52](bug-J52-join-leaves-an-invalid-config.md) followed from `LARKSPURD_CHAIN_RPC` too.
