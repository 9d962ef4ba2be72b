# K4-9. A checkpoint could keep a value that had changed in memory

Found by the internal review of the known bugs, in [the journal](store-patches.md#what-could-go-wrong).

**How it showed.** One bit of a committed value was flipped in memory. After a checkpoint and a restart, the store gave 900 coins for 100, in a whole chunk and in a patch.

**Cause.** Checkpoints had stopped hashing what they write, for speed. The checksum is of whatever was in memory, and plain reads check only that.

**Fix.** Each chunk and patch is read back and hashed before any checkpoint names it. A mismatch ends the store's commits, and the next start goes on from the log, with no peer.

Patches are no longer read back: [checksums in memory](after-the-proposal.md#checkpoints) find the same fault at a small part of the cost.

**Test.** `TestNoCheckpointKeepsAValueThatChangedInMemory` failed before.

**Cost.** Every changed chunk is unpacked and hashed, in the background. In `BenchmarkSteadyState/skewed`, with 500,000 accounts, checkpoints rose from 7 to 19 µs of CPU a payment, and the whole store from 46 to 58. That is one run of each, side by side, on four crowded cores. A restore or conversion hashes its chunks again too, which was not timed.

Until that checkpoint the node can still serve the value from memory, as IAVL can from its cache. No hash covers the first keys in an index chunk.
