# V30. A standard node that was stopped below the height at which its peers started lost its yeses

Found by an internal tester of the index and the mempools, with [V29](bug-V29-yeses-lost-at-an-upgrade.md).

**How it showed.** A standard node was halted or stuck, and held payments. All its peers had been started since, at a later height: say twice at an upgrade. It got SIGTERM and handed the payments on, and none took them.

**Cause.** [V16's fix](bug-V16-revived-by-a-standard-node.md). A node could not say what the blocks before its start had failed, and counted on the peer to catch up and send again.

**Fix.** A node of either kind now asks its index about those blocks, and takes the payment if the index has them all, and none has it. A stranger's lookup is made within its turn.

Its peers may keep no index, or be out of reach. So a standard node also writes what it still holds to `data/carried-txs` as it stops, as it did when it [restarted itself](bug-F21-lost-in-a-restart.md).
That must not open [V26](bug-V26-revived-by-a-stock-node.md) to every restart. It did open [V34](bug-V34-refused-and-held-elsewhere.md), so the next start now drops it if it skips blocks, or if the chain has taken anything else. Since [V41](bug-V41-a-successor-carried-over-a-stop.md) it keeps only each account's first in any case.

**Tests.** `TestAHaltedPeerIsHeardByANodeThatHasStartedSince`, and `TestAStandardNodeThatIsStoppedWithNoPeerOffersItsPaymentsAtItsNextStart` on real nodes, failed before.
So did one run of the case itself, with `halt-height` and a validator that was started twice, which then passed.

**Cost.** One lookup for each transaction from a peer that is short of this node's start. One synced write at a stop, and a second reading of the blocks since, before the next start serves broadcasts. A restart need not empty the mempool.

**Limits.** A kill writes nothing. And on a chain in use, a stopped node loses what no peer took.
So the bug stays open where no peer's index has those blocks. Such a peer cannot tell a payment that waits from one that they failed, as in [V26](bug-V26-revived-by-a-stock-node.md), unless it reads the blocks themselves, which was not tried.
`TestAHaltedPeerIsHeardByANodeWithNoIndex`, which is the bug's first test, is expected to fail.

**Fixed** by [custody at two nodes](one-front-end.md). A failure that leaves the sequence unused is no longer final, so no peer need doubt what it is sent. `TestCodeZeroOutlivesThePeerAndASkipOverBlocks` takes the place of the marked test.
