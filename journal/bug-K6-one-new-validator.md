# K6. The old set committed L once a single new validator had it

The hold now ends on receipts, or votes at L+1, from a third of the next set's power, so every quorum of that set has L in it. `TestNoOldNodeCommitsTheLastBlockBeforeAThirdOfTheNextSetHasIt` shows it.

That needed three more things. Every node passes on all the receipts. Holders [pass on the block](bug-G11-receipt-without-block.md). And they pass on the votes at L+1, and keep them for their own consensus, since behind a stock node each sentry
would otherwise hear of its own validator alone (`TestNextValidatorsBehindTheirSentriesGetPastTheLastBlockAcrossAStockNode`).

**Cost.** Old nodes wait for a third, and not for the first. A stall for lack of the new set begins before L when over two-thirds are away, and the audit excuses that.

**Still open.** A new validator's own node commits L at once, and tells its clients. If it is then destroyed with the whole old set, before any other has L, they were told of a block that is lost.
New validators would have to hold too. But no receipt crosses a stock node, and one that holds cannot vote at L+1, so behind stock sentries they would wait for each other for ever. That is reasoned, and was not built.
Nor was the other cure, which is to commit L and keep it from clients. That needs a wait in every route, event and service, and in block sync, and a stock sentry would tell of L all the same.

The wait for a third brought [a stall of its own](bug-G20-held-sentries.md), which is mended.
