# J33. A node that never noted an upgrade can still try genesis (open)

**How it shows.** Found by an internal review of [J28](bug-J28-genesis-after-an-upgrade.md)'s fix, and shown by the internal test of the known bugs (known/J33). A node with no state has no note of the chain's upgrade if it has lost `trust_anchor.json` too. If state sync is off, it replays the chain with a binary that cannot, and exits.

**Cause.** Nothing that the node has, or can verify from genesis without executing it, tells of an upgrade. It has the genesis file, its settings and its binary, exactly as a new node has that is meant to replay the chain. That the binary has a handler for an upgrade tells nothing, since a new chain's may. So it must try.

**Fixed in part.**

- A node that has an anchor also goes by `data/upgrade-info.json`. `TestANodeThatHasOnlyHaltedForAnUpgradeDoesNotReplayTheChain` failed before.
- When the replay fails at a block, or at a wrong hash, a node with `rpc_servers` fetches a state by the last block that it has verified, as in [T77](bug-T77-a-snapshot-from-before-an-upgrade.md). `TestANodeThatCannotReplayAnUpgradedChainFetchesAState` failed before.
- One with none says first that the chain may have had an upgrade, and gives the `join` command, which now works on that home. It used to advise a rollback. `TestANodeWithNoServersThatCannotReplayAnUpgradedChainSaysHowToJoin` failed before.

**What is left** is that such a node needs its operator. So does one whose last verified block is older than `trust_period`, and no safe fix exists for that: validators who have long unbonded can sign any state, and only a recent trusted block excludes them. A younger chain's headers could come from peers in place of servers. That was not built.

**Test.** `TestANodeWithNoServersCatchesUpWithAnUpgradedChain` is expected to fail.

A review called the test of the recovery less strict than the marked one that it replaced. It still lets the node try, but now also fails if the node is ever ready, or calls a state the latest, at a height from before the upgrade.
