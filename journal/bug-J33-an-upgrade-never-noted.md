# J33. A node that never noted an upgrade can still try genesis (open)

**How it shows.** Found by an internal review of [J28](bug-J28-genesis-after-an-upgrade.md)'s fix. A node with no state has no note of the chain's upgrade if its `trust_anchor.json` is missing, is from an earlier version, or was last written before the halt. If state sync is off, and it has no anchor or is offered no state in time, it replays the chain with a binary that cannot.
It exits if `InitChain` fails. At a wrong hash [J27](bug-J27-a-refuted-node.md) mends it, or stops it if it cannot fetch a state.

**Cause.** Nothing that the node has, or can verify from genesis without executing it, tells of an upgrade.

**Fixed in part.** A node that has an anchor now also goes by `data/upgrade-info.json`, which every version writes as it halts, and no repair touches. So one that followed the chain through the upgrade knows of it.
`TestANodeThatHasOnlyHaltedForAnUpgradeDoesNotReplayTheChain` failed before.

**What is left** is a node that has lost that file or its anchor, and has no note. With neither, it has the genesis file, its settings and its binary, exactly as a new node has that is meant to replay the chain, and no trusted block by which to fetch a state.
That the binary has a handler for an upgrade tells nothing, since a new chain's may, and so may one that can execute the blocks on both sides. So any rule that stopped this node would stop that one. A peer's word would let a stranger stop both.
One that still has a trusted block could ask its servers for a proof of the upgrade. That was not built: such a node looks for a state first, and fails only if none is offered in time.

**What to do.** Enable state sync, with a `trust_hash` and two `rpc_servers`.

**Test.** `TestANodeThatNeverNotedAnUpgradeDoesNotReplayTheChain` is expected to fail.
