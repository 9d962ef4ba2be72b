# S4. A new subscription skipped the block after `/status`'s

**Found by** the internal test of answers, January 2027 (answers/3).

**How it showed.** A client subscribed, read height N, and first heard of N+2. That happened to 21 of 938 subscriptions, and to nearly all where unmodified nodes had a third of the power. `query wait-tx` missed committed payments. Now none of 957, and none of 80, skip.

**Cause.** Events were published at the commit, and waited for the vouching in each existing subscriber's queue.

**Fix.** They wait once, before the bus (`outcome/events.go`), and both subscribers' queues are gone. After a restart, a last block that is not yet vouched for is published from the disk. If its results are lost, subscriptions are refused until it is served.

- To add a wait to the old queue of single events would have been a deadlock, by reading: a block with 30 pieces of evidence fills it, and it may take the next block to vouch. So a block is one item.
- The `psql` indexer reads CometBFT's bus, and must not wait. There clients get a second bus.

**Tests.** `TestASubscriberHearsOfTheBlockAfterTheOneThatStatusShows` fails at d4857e1e, with a restart and without. `TestWhoeverSubscribesBeforeABlockIsVouchedForHearsAllOfItThen` covers both buses. No real PostgreSQL was run.

**Cost.** A public subscription has the same buffer as any other, 400 KB, since the queue that took a block's burst for it is gone.
