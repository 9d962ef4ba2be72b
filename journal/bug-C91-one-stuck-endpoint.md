# C91. A courier with one stuck endpoint says nothing (open)

**Found** by the check of promises, 10 January 2027, on a chain of unmodified nodes. After all its validators were killed and restarted, 48 packets were unsettled 230 blocks later. Nothing was lost. It needs no plan, and it once followed a 10 s partition of the endpoint alone. Restarting the endpoint cleared it in 29 s.

**Cause.** Hermes and the courier shared one endpoint. Its mempool held 31 of Hermes's transactions, and the validators' held none. By reading: a restarted node refuses every transaction until its first block, and CometBFT sends each to a peer only once. The courier's simulation then finds those packets redundant, so it takes them to be in a rival's hand, with no limit of time.

With a second endpoint the courier moves on, which `TestARelayerLeavesAnEndpointThatFindsEverythingRedundant` shows on a mock. With one it cannot deliver at all, since that node refuses a redundant relay. What is ours is the silence.

**To try.** Report a risk once the same packet has been redundant for many blocks. Counting passes that lose to a rival would raise it falsely in any long backlog, so it must go by packet. The doctor could also ask for a second endpoint where the first is unmodified.

`TestARelayerWithOnlySuchAnEndpointDeliversOrSaysWhyNot` is marked.
