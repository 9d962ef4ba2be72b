# V32. On stock IAVL, a prefix was read from the latest state, whatever height was named

Found by an internal tester of clients and connectors.

**How it showed.** `/store/bank/subspace` at height 3 gave a balance with a payment of block 4, under `height: 3`. It answered at height 1,000,000 too.

**Cause.** The SDK's IAVL store reads a prefix from its working tree.

**Fix.** The node reads it from the version that is named, and fails if it lacks that. Every route passes there ([V33](bug-V33-absent-by-grpc.md)).

**Test.** `TestStockIAVLAnswersForTheHeightThatIsNamedByEveryRoute` failed before, on both kinds of node.

**Cost.** Such a query does not pass through an application's own `Query` method.
