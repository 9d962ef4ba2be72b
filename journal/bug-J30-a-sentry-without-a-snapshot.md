# J30. A stall never ended behind a sentry that had just fetched a chunked state

**How it showed.** Found by an internal tester of the core. The chain was waiting for a validator on stock IAVL, which had lost its disk together with its only sentry. The sentry came back by the swarm, and had no snapshot to give.

**Cause.** Snapshots are made only at the heights of `snapshot-interval`, and the chain could not reach the next.

**Fix.** A node on the chunked store that is set to make snapshots, has none, and lacks the chain's first block, makes one once its height has stood still for 5 to 10 s. It is of the height two below, since a joiner needs those blocks as proof.

**Test.** `TestANodeOnIAVLJoinsAStalledChainBehindASentryThatCameByTheSwarm` fails without the fix.

**Cost.** One more snapshot, made while there are no blocks to execute. It needs `pruning-keep-recent` to be 2 or more, as the SDK does.
