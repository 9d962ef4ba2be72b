# B41. A gas estimate during state sync stopped a stock joiner

**Found by** an internal review.

**How it showed.** A wallet simulated a transaction on a node that was still fetching its state. The node's first block then failed with `collections: not found`.

**Cause.** The simulation read the empty stores, and the SDK's inter-block cache remembered that the consensus parameters were absent. The SDK keeps that cache through a restore. The daemon refused `CheckTx` for that reason, but gRPC and REST reach `Simulate` by other ways.

**Fix.** At the root, and in the wiring, so that it holds under any `start`. If `Load` finds no state, it arranges that the stores get no cache when they are loaded again, which is how a restore ends. A chain that starts from genesis never loads them again, and keeps its cache.

**Weighed.** To turn the cache off in `daemon`'s start would miss a start of the chain's own. To turn it off whenever there is no state would slow every node that starts from genesis. To set a fresh cache before the restore breaks it, since the SDK asks the cache for the store that is under it.

**Cost.** A node that has state-synced runs without that cache until its next start, as our own nodes on IAVL did already.

**Test.** `TestWhatIsReadBeforeAStateSyncIsNotRememberedAfterIt`.
