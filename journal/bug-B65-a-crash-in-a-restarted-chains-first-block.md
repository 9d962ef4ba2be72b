# B65. A node that crashed in a restarted chain's first block never started again

**How it showed.** An internal review killed a node as it committed that block, which writes the whole state. Every start then ended in `StoreBlockHeight (9) > StateBlockHeight + 1 (1)`.

**Cause.** CometBFT's handshake replays a stored block only if its state is one below. The state of a genesis file is at 0, whatever `initial_height` is.

**Fix.** Until that block has been applied, the state database reads as being one below it. The handshake then does the rest, whether or not the application has committed.

**What else was weighed.** To drop the block would lose it if every validator had crashed, and the WAL says that its height is over. To save such a state would show it to every other part after a second crash. To apply the block before the node is built would publish none of its events.

**What is left.** A stock node still panics. The guide tells it to fetch the block from a peer.

**Cost.** One more hook into CometBFT, which only that start uses.

**Test.** `TestACrashInTheFirstBlockOfARestartedChainLosesNothing` failed before.
