# B8. Those who stayed paid for those who had left

**Found by** an internal review.

**How it showed.** In an overlap that outlasted the unbonding period, one double-sign took 71% from a delegator, and not 5%.

**Cause.** The offence had the power of L. Staking takes 5% of that from the unbonding entries that it finds, and all the rest from the present delegators.

**Fix.** An offence's power is capped at [the stake that can answer](../x/changeover/internal/source/staking/liable.go): the validator's tokens, and the entries that staking would slash. That holds for every offence once a chain has had a plan, since late evidence and holds do the same harm. Before any plan, x/evidence gets what CometBFT reports.

**Weighed.** To date the offence by its own height would free stake that has begun to unbond since L. To slash by ourselves would go round a chain's wrapped x/evidence.

**Cost.** Power is in whole coins, and is rounded down, but not below 1. So under a coin escapes, and a remainder of less than a coin can lose 5% of one.

**Test.** `TestThoseWhoStayDoNotPayForStakeThatHasGone`.
