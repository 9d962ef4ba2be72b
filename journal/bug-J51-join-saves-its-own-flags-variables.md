# J51. `join` saved the variables of its own flags

Found by the internal test of the operator's tools, 9 January (tools6/1).

**How it showed.** A password in `LARKSPURD_CHAIN_RPC` ended up in `config.toml`. `LARKSPURD_PEERS` was saved too.

**Cause.** J50's fix took any value of `--chain-rpc` or `--peers` for given on the command line. The SDK fills those from variables too.

**Fix.** Each is saved only if it was on the command line.

**Test.** `TestJoinSavesItsOwnFlagsOnlyFromTheCommandLine`, which failed before.

**Cost.** `start` has neither flag, so it needs the servers and peers in `config.toml`, or in the variables of those settings. [J52](bug-J52-join-leaves-an-invalid-config.md) now follows from `LARKSPURD_CHAIN_RPC` too.
