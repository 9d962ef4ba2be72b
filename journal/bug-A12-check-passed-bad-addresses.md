# A12. `start --check` passed addresses that a start refuses

**How it showed.** Found by an internal tester of the operator's tools. The check accepted a malformed `persistent_peers`, `unconditional_peer_ids`, p2p `laddr` or gRPC `address`, and `indexer = "psql"` with no connection.

**Cause.** CometBFT and the SDK parse those only as they start their servers, which the check must not do.

**Fix.** The check parses them itself.

**Test.** `TestSettingsCanBeCheckedBesideARunningNode` has the addresses, and failed before.

**What failed on the way.** A tester of the first fix found five more that passed: seeds, the RPC's address, a port out of range, `tcp://` before gRPC's, and peers parted by a space.

**Cost.** None. The check still opens neither the data nor the key, as it promises, so it cannot see that the state is in the other store, or what `double_sign_check_height` would find.
