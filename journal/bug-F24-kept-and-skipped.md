# F24. A fast node that skipped blocks dropped what it had kept

**How it showed.** Found by an internal tester of [F8's fix](bug-F8-stale-log.md). A payment was answered "it is kept here and may still take effect". The node stopped, came back far behind, applied changesets, and never offered the payment again. It had had no yes.

**Cause.** That fix chose so. A block can fail a payment and leave no trace in the state, so a node that lacks the block cannot tell a failed payment from one that waits. To offer both revived the first.

**Fix.** Once it has caught up, it asks its `rpc_servers` for each kept transaction whose sequences are unused. It offers one if a server has searched all the skipped blocks and not found it.
A node of ours says which blocks it has searched. A stock one is taken to have searched those that it holds. No hash covers either answer, but a server that would lie to revive a payment could as well send it itself.

**What was weighed.** The node could fetch the blocks that it skips, or not skip while it has kept anything. On a busy node that is always, so it would never catch up quickly.

**Tests.** `TestANodeThatSkipsBlocksKeepsWhatTheyLeftWaiting`, whose node now has a server, and `TestAFastNodeThatSkipsBlocksOffersWhatItsServersSayStillWaits` on real nodes, failed before.
`TestANodeThatSkipsBlocksOffersNothingThatNoServerSpeaksFor` guards F8's fix.

**Cost.** Up to 20 s after a skip, if no server gives a plain answer. For that long the log is not written, and a search by hash that finds nothing is held back.

**Limits.** What no server speaks for in that time is still dropped. Nothing better is possible then: the node has the same log and the same state whether the payment failed or waits, and it has had no yes.
An internal tester judged the first test weaker for its server, so the case without one stays open: `TestANodeWithNoServerThatSkipsBlocksKeepsWhatTheyLeftWaiting` is expected to fail.

**Fixed** by [asking no server](one-front-end.md). A failure in its turn now uses up the sequence, so the state does tell a failed payment from one that waits. The test is `TestAFastNodeThatSkipsBlocksOffersWhatStillWaits`, whose server keeps no index.
