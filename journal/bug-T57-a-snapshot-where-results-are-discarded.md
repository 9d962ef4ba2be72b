# T57. A node that discards results kept the snapshot of a block that was rolled back

Suspected by an internal review of [T45](bug-T45-what-outlived-a-rollback.md)'s fix, and then shown by the test.

**How it showed.** A node with `discard_abci_responses` was rolled back over several blocks. The snapshot of any but the last stayed. If that block had been executed wrongly, the node would go on offering what no joiner can use.

**Cause.** A start told a block that was rolled back from one that a restored backup had never reached by whether it had results. Such a node has only the last block's.

**Fix.** It goes by the consensus parameters that CometBFT saves after each block, on every node, and that a rollback leaves.

**Test.** `TestANodeThatDiscardsResultsKeepsNoSnapshotOfBlocksThatAreRolledBack` failed before.

**Cost.** None beyond T45's.
