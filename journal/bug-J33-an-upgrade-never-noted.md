# J33. A node that never noted an upgrade can still try genesis (open)

**How it shows.** Found by an internal review of [J28](bug-J28-genesis-after-an-upgrade.md)'s fix. A node with no state has no note of the chain's upgrade if its `trust_anchor.json` is missing, or is from an earlier version. If state sync is off, and it has no anchor or is offered no state in time, it replays the chain with a binary that cannot.
It exits if `InitChain` fails. At a wrong hash [J27](bug-J27-a-refuted-node.md) mends it, or stops it if it cannot fetch a state.

**Cause.** Nothing that the node has, or can verify from genesis without executing it, tells of an upgrade.

**What was tried.** J28's note, which needs the node to have run on the upgraded state. Never to start from genesis would strand every new node of a chain without snapshots, and a peer's word would let a stranger do that. Neither was built.

**What to do.** Enable state sync, with a `trust_hash` and two `rpc_servers`.

**Test.** `TestANodeThatNeverNotedAnUpgradeDoesNotReplayTheChain` is expected to fail.
