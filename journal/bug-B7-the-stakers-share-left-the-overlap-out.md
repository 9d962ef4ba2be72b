# B7. The stakers' share left an overlap's pay out

**Found by** an internal review.

**How it showed.** With a pay of a fifth and an overlap, the stakers got 0.76 of the inflation, and the query said 0.80. A proposal's summary said 100% for 95%.

**Cause.** The payment, the query and the summary each did their own sum.

**Fix.** [`types.Cuts`](../x/changeover/types/cuts.go) has the shares and their order, for all three. The query counts a seat while it signs and can be paid. A staked seat's pay counts as the stakers' own.

**Cost.** That pay bears no community tax, so the query is too low by the tax on it: a thousandth, by default. The summary does not count seats that pass on from an earlier overlap to one that follows staking.

**Tests.** `TestTheStakersShareCountsAnOverlapsPay` and `TestTheYieldCountsAnOverlapWhoseSeatsAreNotStaked`.
