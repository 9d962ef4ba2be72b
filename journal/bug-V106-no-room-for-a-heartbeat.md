# V106. A full unmodified sentry passes no heartbeat on (open)

**Found by** [an internal review](internal-review-24.md#leads), by reading.

**How it shows.** On real nodes, a sentry's mempool was full of payments that were too cheap for the validator. The new validator behind it was not counted, and said that none of its heartbeats reach a block.

**Cause.** A heartbeat is a transaction, and CometBFT's mempool has no room of its own for any.

**Not built.** An unmodified node passes nothing else on from a node outside the set. To send the heartbeat to `rpc_servers` instead would show those the address of a validator that has sentries to hide it.

[The door](one-door.md) does not help. It keeps our own nodes' queues short, but this sentry is full of what no validator will take, and neither a peer nor a block can empty it.

**The marked test** is `TestAHeartbeatGetsPastAnUnmodifiedSentryWhoseMempoolStaysFull`.
It once passed, and did so again in 1 of 40 runs. It had counted the sentry's transactions, and one of the three was the validator's claim to its lease, which a block then took. It now waits for the three payments themselves.
On crowded cores 3 of 30 runs timed out instead, with the new validator still `catching up`. The likely cause is that the sentry could not keep up with blocks 50 ms apart: in later runs it was up to 37 behind. They are now 500 ms apart.

**Weighed again, and left open.** An unmodified node passes on only transactions, evidence, consensus's messages and addresses, and a validator outside the set can sign none but the first. So the heartbeat must go around the sentry, and whoever takes it learns where the validator is.
To send it only to servers with private addresses would leak nothing, and would pass the marked test. But those are usually the same sentries, so it would close the test and not the bug.
A sentry in this state passes nobody's transactions on. The cure is the operator's: give it the validators' `minimum-gas-prices`, or run our node on it.
