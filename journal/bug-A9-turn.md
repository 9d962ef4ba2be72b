# A9. `Load` could move x/distribution ahead of x/mint

**How it showed.** With slashing before mint, fees were shared before minting, so a provider would have had a share of inflation.

**Cause.** The module took the turn of the first of distribution, slashing and evidence.

**Fix.** It takes distribution's.

**Tests.** `TestWhatBeganABlockBeforeDistributionStillDoes`.

**Cost.** Slashing and evidence may now run later in a block than they did. We do not refuse an order in which they pass staking, whose turn only records history.
