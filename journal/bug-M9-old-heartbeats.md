# M9. The swap could rest on heartbeats that were a day old

**How it showed.** The chain halted while armed, only the old set came back, and the swap went ahead.

**Cause.** The confirmation looked only at heights.

**Fix.** A heartbeat confirms nothing once its life has passed, beyond twice what the blocks since should have taken, by the median of the last seven. The first block after a halt still has the old time, so the gate is also closed while an upgrade is due by L+2.

**Tests.** `TestNoSwapRestsOnHeartbeatsFromBeforeALongHalt`, `TestNoSwapSpansASoftwareUpgrade`. `TestAChainWhoseBlocksOutlastAHeartbeatChangesHands` is the control.

**Cost.** A stall of over half a minute while armed costs another arming.

An unplanned halt just before H cannot be seen by the state machine. It is the same as a crash in the last blocks.

The first fix looked x/upgrade's query up in the router's map in each block of a plan. By reading, the SDK's own `start` writes to that map when blocks are running already, and Go ends a process for that.
The route is now looked up once, by `Load`: `TestABlockDoesNotReadTheRouterOfQueries`.
