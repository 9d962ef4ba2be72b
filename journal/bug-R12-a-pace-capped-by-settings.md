# R12. A node's own settings capped the pace that it measured

**Found by** the internal test of plain use, January 2027 (user/6).

**How it showed.** A node with a shorter `timeout_commit` than the validators' said `catching up` late in each block: for its first dozen blocks, and for good if it had `create_empty_blocks = false`.

**Cause.** It could not tell an idle chain, or a run of absent proposers, from a slow pace. So it went by its own settings whenever either was possible by them.

**Fix.** The blocks tell. CometBFT waits for a transaction only if the last block left the app hash as it was, so only such a gap is capped. A block of round 0 had no absent proposer, so three of those show the pace, where it took sixteen. The node's `create_empty_blocks` is no longer read.

**Tests.** `TestANodesOwnTimersDoNotCapTheChainsPace`, on real nodes, replaces a marked test of the setting that is gone. `TestANodeThatHasJustJoinedLearnsThePaceFromAFewPromptBlocks`.

**Cost.** A node that joins during a slow spell takes that for the pace until two quick blocks come, after three slow blocks where it took sixteen.
On a chain whose app hash stays the same, the node's `timeout_commit` caps the pace even if validators make empty blocks. No chain with `x/staking` or `x/mint` at its defaults is such a one.
