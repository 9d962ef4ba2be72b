# C78. Rival couriers can both pay for one message (open)

**Found by** a run of `TestWithNoRelayerCouriersSettleEverythingAndPayForItOnce` on a crowded machine, 9 January 2027.

**How it shows.** Three couriers paid for 64 messages, where there were 63. With 30 copies of the test at once on 16 busy cores, that happened in 10 runs of 60, and in 3 of 60 at 29351465. It was never more than one message.

**Cause,** by one log and by reading. The courier that wins a lane's claim then sends the rest. If it takes longer over that than a rival's patience, the rival claims the next message. A mempool refuses only a transaction that is wholly redundant, so if that claim comes just before the batch, both are paid for.
The fixes of C67 and C69 add a query to each transaction, which may be why it is more frequent.

**Open.** No fix has been built. The test is unchanged and unmarked, since it passes unless it is starved of cores.
