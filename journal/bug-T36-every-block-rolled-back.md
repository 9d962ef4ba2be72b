# T36. A rollback of every block that a node held cut it off for good

**How it showed.** Found by an internal tester of the operator's tools. On a node that prunes, `rollback --hard` was run until it refused. Every peer then hung up on the node, which stayed `catching_up`.

**Cause.** CometBFT leaves the block store's base above its height, and tells that to its peers. The node's check of its heights let it pass.

**Fix.** Such heights count as damage, so the node fetches a state.

**Test.** A new case of `TestHeightsThatACrashCouldLeave` failed before.

**Cost.** That node needs `rpc_servers`, or a peer with every block.
