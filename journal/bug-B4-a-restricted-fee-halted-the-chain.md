# B4. One fee in a restricted token halted the chain

**Found by** [the survey](what-can-fail-a-block.md).

**How it showed.** If a send restriction kept a token out of x/distribution's account, one fee in it failed the next block, under staking, a list or a followed chain. An unmodified chain does the same. Only a provider's source was guarded.

**Cause.** x/distribution moves all fees in one transfer, and returns its error.

**Fix.** That is tried apart. If it fails, the coins that can move are shared by power, less the tax. Only to log the error was the first thought, but the coin stays, so nobody would ever be paid again.

**Cost.** One cached context in each block. A chain that wraps x/distribution runs it in its own turn, and is not covered.

**Test.** `TestAFeeThatDistributionMayNotHoldFailsNoBlock`.
