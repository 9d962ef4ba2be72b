# V106. A full unmodified sentry passes no heartbeat on (open)

**Found by** [an internal review](internal-review-24.md#leads), by reading.

**How it shows.** On real nodes, a sentry's mempool was full of payments that were too cheap for the validator. The new validator behind it was not counted, and said that none of its heartbeats reach a block.

**Cause.** A heartbeat is a transaction, and CometBFT's mempool has no room of its own for any.

**Not built.** An unmodified node passes nothing else on from a node outside the set. To send the heartbeat to `rpc_servers` instead would show those the address of a validator that has sentries to hide it.

**The marked test** is `TestAHeartbeatGetsPastAnUnmodifiedSentryWhoseMempoolStaysFull`.
