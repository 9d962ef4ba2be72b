# C91. A courier with one stuck endpoint leaves packets waiting (open)

**Narrowed: it now raises `unreachable`,** names the packet, and says to restart that node or name another. It still cannot deliver through such a node, and nor can any relayer.

**Found** by the check of promises, 10 January 2027, on a chain of unmodified nodes. After all its validators were killed and restarted, 48 packets were unsettled 230 blocks later. Nothing was lost. It needs no plan, and it once followed a 10 s partition of the endpoint alone. Restarting the endpoint cleared it in 29 s.

**Cause.** Hermes and the courier shared one endpoint. Its mempool held 31 of Hermes's transactions, and the validators' held none. By reading: a restarted node refuses every transaction until its first block, and CometBFT sends each to a peer only once. The courier's simulation then finds those packets redundant, so it takes them to be in a rival's hand, with no limit of time.

With a second endpoint the courier moves on, which `TestARelayerLeavesAnEndpointThatFindsEverythingRedundant` shows on a mock. With one it cannot deliver at all, since that node refuses a redundant relay. What is ours is the silence.

**Fix.** For each lane and kind of message, the relayer watches one that it has left to a rival. If that is still owed, and is found redundant again 20 of the destination's blocks later, every pass reports it until it is settled. Counting passes that lose to a rival would raise it falsely in any long backlog, and a report from only those passes that try would flap, since a courier rests between its claims.

**Cost.** A rival's transaction that waits 20 blocks in a full mempool is reported too, which is true enough.

`TestARelayerWithOnlySuchAnEndpointDeliversOrSaysWhyNot` was marked, and passes. `TestARelayerWithOnlySuchAnEndpointDelivers` is marked for the wait.
