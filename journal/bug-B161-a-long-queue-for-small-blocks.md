# B161. Admitted payments wait over a minute on a chain of small blocks (open)

**Found by** an internal review of 0.4.0, on real nodes.

**How it shows.** On a chain of small blocks, an overloaded node admits so much that transactions wait over a minute. Batches from single accounts make it admit five times its aim. With room for 12.5 payments a second and 25 offered, the queue stayed near 1,000, which is 80 s of blocks.

**Cause.** The door counts transactions, and always lets 1,000 wait, whatever blocks hold.

**Not fixed,** and nothing was tried yet. Measure the queue in shares of a block, against what blocks have committed.

**Test.** `TestWhatIsAdmittedToAChainOfSmallBlocksWaitsUnderAMinute` is marked as expected to fail.
