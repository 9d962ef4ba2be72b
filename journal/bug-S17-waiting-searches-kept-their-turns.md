# S17. Four searches that waited for a block held up every relayer

**Found by** the internal test of these fixes, 9 January (answers2/4). The fix of [S10](bug-S10-grpc-and-rest-had-no-total.md) caused it.

**How it showed.** Twelve REST searches for future blocks, with `pagination.limit=2000`, made a relayer's list of channels take 29 s on an idle node.

**Cause.** A query for a large page kept one of four turns while it waited. `rpc.EndTurn` ended only the RPC's own turn.

**Fix.** `rpc.EndTurn` and `rpc.ResumeTurn` apply to both. Taking the turn around only the SDK's handler was rejected: interceptors decode requests, and answer searches themselves.

**Test.** `TestAQueryForALargePageHasNoTurnWhileItWaitsForABlock`.

**What is left.** A request of over 16 KB keeps its turn while it waits, since nothing else bounds what it has decoded to.
