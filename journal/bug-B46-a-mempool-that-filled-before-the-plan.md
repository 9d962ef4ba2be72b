# B46. A mempool that had filled before the plan kept no room for heartbeats

**Found by** an internal review.

**How it showed.** New validators with a gas price of zero were sent 5,000 transactions that no proposer would take. When the plan passed, they logged `mempool is full` for good.

**Cause.** The room began with the plan, and only refused what was new.

**Fix.** The room is always kept. That deletes the count of blocks, and the query for a plan. It also mends V106 for a sentry that runs the chain's own daemon.

**Weighed.** To evict on recheck would keep those places for users until a plan, but would drop transactions that the node had accepted.

**Cost.** With no plan, a stock mempool holds 500 fewer transactions, or a fifth fewer if it is small. `mempool.size` makes that up.

**Test.** `TestAMempoolThatFillsBeforeAnyPlanKeepsRoomForHeartbeats`.
