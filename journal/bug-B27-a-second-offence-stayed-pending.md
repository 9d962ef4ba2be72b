# B27. A key's second offence stayed pending, and silenced our proposers

**Found by** an internal review, January 2027.

**How it showed.** Our validator held evidence of two heights against one old validator, beside a state-synced stock validator with half of the power. The offender was punished, but the stock node refused all our later proposals, and hung up every 10 s ([B25](bug-B25-stock-nodes-without-the-header.md)).

**Cause.** The module takes one report for each key and plan. The pool dropped only the piece of the reported height, which it read from the block's transactions and forgot in a restart.

**Fix.** After each commit, the node asks the module's new `Answered` query about its pending pieces. The answer is a range of heights, whose pieces the node drops and does not take again. The reading of transactions is deleted.

**What else was weighed.** Asking as each piece arrives would let peers queue queries beside blocks. With the range, an offender cannot keep a piece pending by signing one height after another. A report that is still waiting does not count, since it may expire in the next block. Where another chain may hold the stake, a key counts as answered only if the module keeps its double vote for couriers: they do not carry a reported header, so dropping the piece could free the offender.

**Cost.** One query in each block for each pending piece. After a restart, a piece can be pending for one more block. Under a provider, a followed chain or a wrapped module, pieces against a key that answered in another way are kept as before.

**Tests.** `TestEveryPieceForWhichAKeyHasAnsweredIsDropped`, which failed before. `TestAPieceIsDroppedOnceItsOffenceIsPunishedOtherwise` now has the module's answer in place of a transaction, with the same assertions. In the module, `TestAKeyAnswersForOnePlansHeightsAtATime` and `TestAProvidersValidatorHasAnsweredOnlyIfCouriersHaveItsVotes`.
