# V16. A standard node revived a payment that a block had failed

**How it showed.** Found by an internal tester of clients and connectors, at 80a8359. A payment failed in block 6 for want of its fee, while a standard node that held it was cut off or paused. The account was topped up.
The node came back and passed the payment on, and `tx` then said height 12, code 0. It did so with validators of either kind.

**Cause.** [F8](bug-F8-stale-log.md) was mended only between fast nodes. CometBFT's mempool sends a new peer all that it holds, however far behind it is, and its messages name no height.

**Fix.** Consensus does know each peer's height. Both kinds now note that when such a message comes, and do not check a transaction that a later block failed. From a peer of ours, they do not check one that it may have failed either, because the node started since or has forgotten.
A client may still send it again, to a node that has seen the block. And a standard node does not send what one of its own blocks has failed since it was picked for sending.

**What was considered.** To send nothing while behind would keep a slow node's payments from the chain for as long as it lagged. To refuse every failed transaction from peers would lose one that its client sent again.

**What failed on the way.** At first that doubt also refused a stock peer, which never sends anything again. `TestAStandardNodeThatRestartsTakesWhatItsStockSentryHolds` then lost a payment.

**Tests.** `TestAPeerThatMissedABlockCannotReviveWhatItFailed` and `TestWhatABlockFailsWhileItWaitsToBeSentIsNotSent` in `node`, and `TestAStockPeerThatMissedABlockCannotReviveWhatItFailed` in the fast mempool.

**Cost.** A node takes no payment from a standard peer that is short of the height at which the node itself started. That peer sends it again once blocks have passed it over.

**Limits,** which are open as [V26](bug-V26-revived-by-a-stock-node.md). A stock node takes such a payment from anyone, and passes it on as its own. It could also bring one to a node of ours that had started since the failure, which now asks its index. The height is read when a message arrives, so one that was already in the connection's queue can be overtaken by news of a later height.
