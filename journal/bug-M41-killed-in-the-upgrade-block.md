# M41. A node that is killed in the block of an upgrade to SDK 0.54 cannot go on with the new program

**Found by** the internal test of adopters, January 2027 (adopters/9).

**How it showed.** It refused that block for its time, and stayed behind.

**Cause.** CometBFT 0.38.27 and 0.39.4 work out a block's time differently. `ApplyDecidedBlock` mends that only if the node has the block already.

**Fix.** If the state's upgrade is due at the node's next block, `AcceptEitherTime` looks at each block of that height before CometBFT does, in block sync and in consensus, whose replay of its log goes the same way. It has CometBFT validate a copy with the time that 0.39 expects, and checks the true time by 0.38.27's rule. It then puts the block in the executor's cache of the last validated one. The commit and the evidence are verified as ever.

**Not taken.** Storing the block after consensus has failed at it would not help in block sync, or when the log's replay fails at a quorum of prevotes.

**Test.** `TestANodeThatMissedTheBlockOfTheUpgradeToSDK54GoesOn` failed before, and now has a validator that the chain needs too. It takes both programs, so only `make sdk54-test` runs it.

**Cost.** One more private field, and one line of CometBFT's log. A change of SDK at a `halt-height`, with no plan, is not covered: the former binary must fetch that block.
