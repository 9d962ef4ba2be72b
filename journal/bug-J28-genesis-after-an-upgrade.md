# J28. A damaged node on an upgraded chain turned to genesis

**How it showed.** Found by an internal tester of the operator's tools. A node on stock IAVL was damaged while its peers were away for 20 s. When they came back it passed over their snapshots, and began to replay a chain that its binary could not. It exited, or was stuck for good at a wrong app hash.

**Cause.** Its 8 s of patience ran out while it had nobody to ask, and it did not look again. Nor did it know that the chain had had an upgrade, or notice that the replay had failed.

**Fix.** A node that has lost its state counts only the time in which a peer follows the chain. It notes in `trust_anchor.json`, which outlives its data, the last upgrade that it has seen in the state. With such a note it never starts from genesis: it waits for a state, or exits if it has no `rpc_servers`.
A replay that goes wrong all the same is now [noticed and mended](bug-J27-a-refuted-node.md).

**Tests.** `TestADamagedNodeLooksForAStateOnceItsPeersAreBack` and `TestANodeThatHasSeenAnUpgradeDoesNotReplayTheChain` fail without the fix.

**Cost.** An operator who means to replay an upgraded chain, with each binary in turn, must first remove that file. The log says so.
