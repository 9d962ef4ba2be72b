# F8. A restart revived a payment that had failed, and lost an accepted one

**How it showed.** A payment failed for want of its fee, the account was topped up, and a restart admitted it again, in the place of another with that sequence that had its yes.

**Cause.** `data/pending-txs` did not record that anything had left the pool.

**Fix.** What leaves without its sequence having been used gets a tombstone, which is written before anything that came after it. The file also says up to which block it is current. A start reads the blocks since then, and leaves out what they had, unless that failed only for its place.
The first fix kept those failures in memory, so a kill between a commit and the next sync still revived a payment, and so did a second kill while catching up.

**Tests.** `TestARestartDoesNotReviveAPaymentThatABlockHasFailed`, `TestARestartDoesNotPutADroppedPaymentInThePlaceOfAnAcceptedOne`, `TestARestartDoesNotReviveAPaymentThatFailedWhileTheNodeWasDown`, `TestAPaymentThatWasDroppedAndSentAgainOutlivesARestart`,
`TestAKillBeforeTheLogIsWrittenRevivesNoFailedPayment`, and `TestALogThatMissedABlockRevivesNothingThatFailedThere` on real nodes.

**Cost.** 35 bytes for each that is dropped, and a sync for each block while the file is not empty. A start reads each block that it has missed a second time, for as long as anything in the file is unaccounted for.

**A node that missed the block.** A failure before the sequence is used leaves no trace in the state, so a node that comes back by state sync or changesets cannot tell a failed payment from one that still waits.
It used to keep both, since it might have the last copy of something that had had its yes. [Nothing that waits has had one now](bug-F13-lying-peer.md), so a block that it lacks strikes out the whole log, [but for what a server speaks for](bug-F24-kept-and-skipped.md): `TestANodeThatSkipsBlocksDoesNotReviveWhatTheyFailed`.

A node that was paused or cut off could likewise pass a failed payment on, before it knew that it was behind. Each message now names its sender's height, and each node remembers what recent blocks failed, and where.
It does not check a peer's transaction that a later block failed, or may have, because it started since or has forgotten. A stock mempool cannot be told a height, and is sent only heartbeats while the node is behind.
`TestAPeerThatMissedABlockCannotReviveWhatItFailed`, `TestWhatWaitedUncheckedWhileTheNodeCaughtUpIsNotRevived` and `TestAStockPeerIsSentNoPaymentWhileTheNodeIsBehind` show these, and each failed without its fix.

**What that costs.** A node that skips blocks forgets what it held, whose clients were told that the outcome is unknown. A transaction from a peer that lags may wait until it is offered again, three blocks later. The log is synced once a second on validators too.

**Limits.** As on any chain, whoever has the bytes can send them again until the sequence is used, and a stock mempool may take them from a peer. Our standard node did too, until [V16](bug-V16-revived-by-a-standard-node.md). A log of version 0.1.0 names no height and has no tombstones, so the first start after an upgrade offers all of it, as that version would have.
