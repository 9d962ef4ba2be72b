# V107. Each restart refilled the reserve of quick blocks

**Found by** [an internal review](internal-review-21-consensus.md), by reading.

**How it showed.** In a test, a fast node that started on a chain which had always been busy allowed it ten minutes' blocks more. Rewards are minted by the block.

**Cause.** The reserve was only in memory.

**Fix.** At its start a node counts it from the times of its last blocks: as many as fill it at the usual pace, and at most 10,000. It begins from nothing, unless it has fewer blocks than that.

**Test.** `TestARestartDoesNotRefillTheReserve` fails without it.

**Cost.** A start reads 1,200 headers, at a `timeout_commit` of 1 s.
