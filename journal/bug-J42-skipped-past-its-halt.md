# J42. A node skipped past its `halt-height`

Suspected by an internal review, and then shown by the test.

**How it showed.** A node that was behind was started with `halt-height = 20`. It applied changesets up to 62, gave up its blocks, and halted at 63, saying that it had halted as configured. So did one whose peers had pruned its next block.
An export or a backup would then have been of another state than the operator had asked for.

**Cause.** BaseApp looks at `halt-height` and `halt-time` only as it executes a block.

**Fix.** A node does not set out to skip if the chain has reached either. It looks again before it gives up its blocks, since the chain goes on meanwhile. A halt that is still ahead of the chain changes nothing.

**Test.** `TestANodeDoesNotSkipPastItsHalt` failed before, in both cases. The second look was tried only by hand, on both stores.

**Cost.** Such a node executes the blocks, or waits for a peer that has them and logs why. One with no usable state still fetches the latest, as by the SDK's state sync, and halts at its first block.
