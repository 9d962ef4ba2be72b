# B45. With `mempool.type = "app"`, stock validators were never ready

**Found by** an internal review.

**How it showed.** On cosmos/evm v0.7 and its own `start`, payments travelled, and no heartbeat reached a block. The doctor advised `type = "flood"`, with which that node does not start.

**Cause.** With that type CometBFT keeps no transaction. It gossips what `ReapTxs` returns, and offers a proposer nothing. The wiring took a heartbeat around the application's mempool, so nothing held it at all.

**Fix.** If the application handles `ReapTxs`, the wiring keeps heartbeats in a lane of its own. It fills that from `CheckTx` and `InsertTx`, and adds it to `ReapTxs` and to each proposal. That works under any `start`. Our nodes carry heartbeats themselves, and turn it off.
CometBFT calls those with no lock, so the lane checks on a branch of the last committed state, and never on BaseApp's check state. A refusal has the code that lets CometBFT show it again, since the node may be a block behind.

**Weighed.** BaseApp has no getters for the two handlers. Two more fields of `Handlers` would be plainer, but a chain that left them out would have the bug still. So the wiring calls them through a copy of the BaseApp, which names no field.

**Cost.** A heartbeat that a block leaves out is sent to peers again. Heartbeats never sit a block out for a transaction that needs all of it, since the lane cannot see what waits.

**Tests.** `x/changeover/appmempool.sdk54_test.go`, on SDK 0.54 and 0.55.
