# T17. A node that no other could mend gave up its data, and started from genesis

**How it showed.** In an internal review. A chain's only node, with one wrong byte in an old block that nothing needed, set all its data aside and stopped. A stock node would not have read that byte. A damaged node without `rpc_servers` started from genesis, though it had no peer.

**Cause.** The scrub looked for damage whether or not a repair was possible, and genesis was the last resort whether or not anyone had blocks to replay.

**Fix.** The scrub waits until a peer has reported a height. A node that has followed the chain, and lost its state, starts from genesis only once it has a peer that follows the chain.
Until then it says so every ten seconds, and its data stays in `set-aside/`.

**Tests.** `TestANodeThatIsAloneGoesOnWithABadBlockThatNothingReads`, `TestADamagedNodeStartsFromGenesisOnlyOnceItHasAPeerToReplayFrom`.

**Cost.** A node without peers gets no warning of damage that nothing reads.

**What is left.** [T18](bug-T18-a-bad-block-that-is-read.md).
