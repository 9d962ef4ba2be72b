# V80. What was spilled lost its successors, and counted as a promise

Found by an internal test of these fixes, 9 January 2027 (txs3/5 and 2). Both were in the fix of [V58](bug-V58-lost-with-the-old-set.md).

**How it showed.** Behind an unmodified sentry that left with the old set, over 80 of one account's 130 payments were lost. And a spilled payment that was too cheap for the new set kept `may_leave` false.

**Cause.** Successors were refused for their sequence and not for room, so they were not stored. What was stored became `Held` once it was admitted, though nobody had asked for a receipt.

**Fix.** Once one of a peer's transactions has found no room, those that come early from it are stored too. CometBFT's mempool cannot tell why one is refused, so it stores any. They have a stage of their own, `Spilled`, which admission does not raise.
To excuse a `Held` entry that had no receipt was tried first. But two old validators would ask each other for receipts, and then both wait.

**Test.** `TestTheSuccessorsOfWhatFoundNoRoomAreSpilledToo`, `TestWhatIsRefusedAfterAnotherFoundNoRoomIsSpilledToo` and `TestWhatWasSpilledIsNoPromiseThatKeepsAValidator` fail without it.

**Cost.** One more mark in `accepted-txs`, which 0.2.0 passes over.
