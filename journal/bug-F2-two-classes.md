# F2. Two transactions halted a chain whose `ProcessProposal` runs the ante handler

**How it showed.** An account sent a vote and a payment, and could pay the fee of only one. The node rejected its own proposal in each of 50 rounds.

**Cause.** Each class is checked on a branch of its own, and `Vet` looked only at payments.

**Fix.** `Vet` checks every class, in the proposal's order, on one branch. After a rejection a node vets its proposals for 100 blocks, and not only at that height.
After four rejections at one height it proposes an empty block, in case the application minds something that no check shows.
It checks at the proposal's time. At first it used the last block's, so a transaction whose deadline fell between the two passed, and was rejected in each round. One of those at each height would have kept every block empty, for no fee.

**Tests.** `TestTwoTransactionsOfDifferentClassesCannotHaltAChainThatRejectsBlocksForThem`, `TestATransactionThatIsAboutToExpireCannotKeepBlocksEmpty`, `TestAChainGoesOnThoughItsApplicationRejectsWhatEveryCheckPasses`.

**Cost.** For those 100 blocks a proposer checks each transaction a second time. The first round is still lost.
