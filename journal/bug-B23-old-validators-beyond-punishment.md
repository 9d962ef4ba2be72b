# B23. After a handoff to stock nodes, an old validator could not be punished

**Found by** an internal review, January 2027.

**How it showed.** A full node accepted evidence of a height below the new validators' snapshot. Each of them refused it with `don't have header #5`, so no block had it, and the stake was untouched.

**Cause.** As in [B22](bug-B22-old-evidence-at-the-handoff.md).

**Fix.** The module takes `MsgDoubleVote` and `MsgForgedHeader`, checks them against the sets that it keeps, and adds the offenders to the next block's evidence. Package `daemon` sends the first by itself, and `tx changeover report` sends either. A provider punishes only what it is shown, so the module keeps each reported double vote, and couriers ask for those. [The decision](evidence-without-history.md) has the rules.

**Cost.** One record of the whole set every 1,024 blocks, kept for an unbonding period, and two small records for each offender and plan. Stock validators still hang up on a peer that gossips such evidence ([B25](bug-B25-stock-nodes-without-the-header.md)).

**Tests.** `TestAStockSetWithNoHistoryPunishesAnOldValidator` on real nodes. In the module, `TestAReportedDoubleVoteCostsTheOldStakeForAWholeUnbondingPeriod`, `TestOnlyATrueDoubleVoteIsTaken` and `TestAForgedHeaderCostsItsSignersAndNobodyElse`. In the courier, `TestADoubleVoteThatNoBlockHasIsChargedOnce`. In one run of `TestAgainstTheRealHub` with its double votes sent as transactions, the real provider slashed and tombstoned the offender.
