# J27. A node that had executed a block wrongly went on answering from it

**How it showed.** Found by an internal tester of the core, together with [J25](bug-J25-a-snapshot-without-its-index.md). The node called saved payments failed and gave false balances at that height, for good. It also hung up on the honest peers that sent it the next block.

**Cause.** CometBFT stops consensus, or blames the peer, when the next header disagrees with the node's app hash or results. Nothing of ours noticed.

**Fix.** The node looks for that header in consensus, among the blocks that peers send, and at its `rpc_servers`. It counts only with the votes of over two-thirds of the set that the node knows for that height, so neither a stranger nor a chain that halts in disagreement refutes anyone.
The node writes the header to `data/refuted.json` and restarts. From then on it refuses every request, and takes that block's events out of its archive. Once a peer offers a state, it mends itself as if it were damaged, but never from genesis.

No state cures a wrong binary. So the node exits, with its state in place, if it has fetched one for this reason within a day. It does so too if it has no `rpc_servers`, or is set to keep old states, for which `rollback` is the better repair.

**What failed on the way.** Overhearing block sync was not enough. The two blocks come before their turn, and their sender is then shunned for a minute. So the node asks for them again.

**Tests.** The three in `node/refuted_test.go` fail without the fix. `TestOnlyAQuorumRefutesANode` has the forgeries.

**Cost.** A refuted node does not serve its older blocks either, until it is mended. Its first repair is wasted if the binary is wrong.

**What is left.** Nothing vouches for a block's outcome until the next is voted on. For that long, and for a few seconds more in block sync, the node answers from its own execution, as any node does ([J32](bug-J32-before-the-next-block.md)).
