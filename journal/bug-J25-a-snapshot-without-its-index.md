# J25. A node that took a snapshot could lose a store's index, and execute blocks wrongly

**How it showed.** Found by an internal tester of the core. A node on stock IAVL, with the SDK's default `iavl-disable-fastnode = false`, imported a verified snapshot. It then called saved payments failed, gave balances of 0, and never got further. That happened in 8 of 14 joins. The laboratory's nodes have that index off, so no rehearsal met it.

**Cause.** IAVL 1.2.2, which the SDK asks for, builds its index while the last whole batch of nodes may still be being written. It passes over what is missing, and marks the index complete. The tree and its hash are right, so no check of ours saw it. It takes a store whose last batch is short, and so strikes every node that takes the same snapshot.

**Fix.** The library requires IAVL 1.2.6, which waits for that batch. The tester's script then broke none of 8 joins.

**Test.** `TestAnImportedStoreHasEveryKeyInItsIndex` fails with 1.2.2.

**Cost.** A chain's IAVL rises to 1.2.6, whose hashes and format are the same. A `replace` in a chain's own `go.mod` can undo that.
