# V191. A standard node reads no peer while it executes a block (fixed)

**How it showed.** In `overload.toml` with one old validator and one joiner, each on two cores, the handoff did not come until the overload had ended, in two runs of two.
The joiner stayed two or three blocks behind for a minute, and so never counted as ready. We first took it to be short of CPU. But the record of its steps showed it idle for a third of the time or more, waiting for a block that had long been decided.

**Cause.** CometBFT's reactor takes consensus's lock for a peer's vote, proposal or news of its height, on the one goroutine that reads that peer. Consensus holds that lock while it executes a block.
So from the first such message until the commit, nothing more comes from that peer on any channel: no transaction, heartbeat, or request for a block. A validator that is nearly always executing then gives a follower one block for each that it makes.

**Fix.** The fast node had the cure: a queue for each peer's messages to consensus, and the commit of its next block for a peer that is behind. Both moved to `node/internal/inflow`, and the standard node has them too.
Its peers' transactions are now also verified beside a block, and not after it.

**Test.** `TestAFollowerCatchesUpWhileItsOnlyPeerExecutesABlock`. With a validator that took 700 ms for each block, a follower that had been paused for 2 s drew level about 12 s later before the fix, and 2 s later with it, in one run each.
