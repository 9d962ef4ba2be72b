# V1. A backlog larger than a block stopped a courier for good

With blocks of 200 KB and couriers away for 30 s, packets stayed pending to the end of a rehearsal. A batch was cut at 450,000 bytes whatever the destination took, and a refusal for size has no code, so it was never halved.

`ibcclient.IsTooLarge` now knows the words of a block's limit, a mempool's, the RPC server's and a proxy's. Such a batch is halved, and half of its size is the limit for five minutes, after which it is learnt again, in case an endpoint lied.
A single message that does not fit behind its headers goes after them, and headers are halved too.

`TestABacklogClearsThoughItIsLargerThanABlockOfItsDestination` shows it. The cost is that a budget is charged for the batch that was refused, since it counts what was offered.
