# T46. Old states were deleted once a backup had brought their blocks

**How it showed.** An internal tester of the operator's tools suspected it, by reading. A node with `pruning = "nothing"` has its old states in `data/history`. It is given a backup that has every block, and few states. The folder is deleted.

**Cause.** A block store that reached back to the first block was taken to show that the node had replayed the chain, and so had every state again.

**Fix.** States that `pruning` asks for stay until the node's own store has the oldest that it asks for.

**Test.** `TestOldStatesStayUntilTheNodeHasThemAgain` fails if the store is not asked. It was not run on real nodes.

**Cost.** Such a folder keeps its room on the disk.
