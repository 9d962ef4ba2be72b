# B103. A spend passed the transfer that funded it, and lost its fee

**Found by** an internal review of 0.4.0, on standard and fast nodes.

**How it showed.** On an idle chain, a batch had a multisend of over 1 KB and then a spend of those coins. The spend ran first, and failed, in about half of the pairs. In a backlog, a proposal ran up to ten blocks before its funds, if it was heavy or had a second message. Behind two sentries, 9 to 16 of 600 small spends passed their funds.

**Cause.** Gossip sent large transactions last, and fetched from two peers in any order. Blocks were filled by four paths, of which two looked for funders, by searching for an address.

**Fix.** Gossip keeps the order of arrival, and a block takes a transaction out of its turn only if the committed state pays for it. [The design's entry](out-of-turn.md) has the other options, the cost and the limits.

**Tests.** These failed before: `TestInABacklogNothingPassesWhatMayFundIt`, `TestAPeerIsSentTransactionsInTheOrderOfTheirArrival`, `TestNoPeerIsAskedForWhatWouldPassAnEarlierOffer` and `TestWhatIsAdmittedSideBySideIsSpreadInTheOrderOfItsArrival`. The tests of floods, heavy transactions and votes under overload pass unchanged.

On real nodes, the review's two scripts no longer show the bug, and behind two sentries none of 600 spends passed its funds, on either kind of node.

**Two tests asserted the deleted mechanisms.** `TestAPeerIsSentPaymentsBeforeBulkyTransactions` required the reordering that was the bug, and is gone. `TestInABacklogADepositDoesNotPassThePaymentThatFundsIt` required the funder to be brought forward. It still requires the order, and now that the deposit comes within a block of its funds.
