# T60. A `rollback --hard` that was killed half way condemned the node

Found by an internal tester. [T38](bug-T38-half-a-rollback.md) had left it. It broke D28.

**How it showed.** The command was killed after it had removed the block. The next start found databases from different moments, set them aside, and waited for a peer, which a sole validator lacks. Running the command again removed a second block.

**Cause.** The block went before the store did.

**Fix.** The block goes last. Until then a start can replay it, and the command can be run again.

**Test.** `TestAHardRollbackThatIsKilledBeforeTheStoreMovesCostsNothing` failed before, on both stores. The tester's script was run again on both, and the node resumed.

**What failed on the way.** Another tester killed the second of two rollbacks. Every start then exited, since CometBFT looks only at the results that it saved last. A start now gives it that block's. The test has this case too, and it failed first.

**Cost.** None. With `discard_abci_responses` there are no such results, so that start still exits, until the command is run again.
