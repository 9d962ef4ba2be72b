# V172. A batch's transaction runs before the one that funds it

**Closed after 0.3.0,** by [deleting the mechanism](code-0-means-committed.md). A block lists what it has chosen in order of arrival, and no batch is sorted. `TestAProposalInABatchRunsAfterThePaymentThatFundsItsDeposit` passes unmarked. The second kind of batch is refused in part, as on an unmodified node (`TestABatchOutOfOrderIsRefusedInPartAsByCometBFTsMempool`). What follows describes 0.3.0.

**Found by** the internal test of clients' records, 9 January (record8/4).

**How it shows.** A batch has A pay B, and B then spend that. B's transaction runs first and fails, which costs its fee and sequence. The failure is truly reported.

| Batch | Cause | An unmodified node |
|---|---|---|
| In order, and B's is a proposal with a deposit | `queue.propose` puts governance and relaying before all payments, as in 0.2.0. | Runs both |
| A's payment comes before its predecessor, and the batch has any message but `MsgSend`, or a like hazard among other accounts | `keepsFunding` judges the whole batch at once, and so has A's payment put off. [V112](bug-V112-a-predecessor-overtakes-its-funding.md)'s fix did that. | Refuses A's payment |

**Not fixed,** and nothing was built. Peers pass on transactions, and not batches, so a proposer cannot tell which came together. It could order a block that has room for all by arrival, but tests hold it to today's order.
The second case needs a choice for each predecessor, by what that one would overtake. The last two changes to that sort each made another such bug, so a third was not risked just before the release.
V112's fix stays, since before it a batch did worse than on an unmodified node.

**Tests.** `TestAProposalInABatchRunsAfterThePaymentThatFundsItsDeposit` and `TestOtherAccountsInABatchDoNotPutAPaymentBeforeItsFunding` are marked.
