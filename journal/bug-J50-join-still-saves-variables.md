# J50. `join` still saved variables

Found by the internal test of the fixes of data, 9 January (data5/4).

**How it showed.** A password in the variable for `rpc_servers`, and `rpc.unsafe`, ended up in `config.toml`.

**Cause.** The SDK sets each flag from its variable, so J48's fix took those for given. The servers and peers were saved wherever they came from.

**Fix.** `join` notes its flags before the SDK does that, and saves no servers, peers or seeds that a variable gave. It still saves the trusted block and the settings on pruning, lest a plain `start` prune history.

**Test.** `TestJoinSavesNoVariable` now has two more variables, and failed before.

**Cost.** A later `start` needs the same variables.

**What failed on the way.** At first it left out `rpc.laddr` too, so `doctor --home` no longer found a node whose address a variable gave. `TestTheGuidesLeadThroughAChangeover` failed by that. It is saved again.
