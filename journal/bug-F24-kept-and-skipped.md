# F24. A fast node that skips blocks drops what it had kept (open)

**How it showed.** Found by an internal tester of [F8's fix](bug-F8-stale-log.md). A payment was answered "it is kept here and may still take effect". The node stopped, came back far behind, applied changesets, and never offered the payment again. It had had no yes.

**Cause.** That fix chose so. A block can fail a payment and leave no trace in the state, so a node that lacks the block cannot tell a failed payment from one that waits. To offer both revived the first.

**What was weighed.** The node could fetch the blocks that it skips, or not skip while it has kept anything. On a busy node that is always, so it would never catch up quickly, and after state sync the blocks may be gone. Neither was built, since the client was told that the outcome is unknown, and to send the bytes to another node.

**Test.** `TestANodeThatSkipsBlocksKeepsWhatTheyLeftWaiting` is expected to fail. F8's fix had replaced it with a weaker one.
