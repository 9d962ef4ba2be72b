# B5. On the way to a provider, an overlap paid none of the fees

**Found by** an internal review.

**How it showed.** Old validators that were due 800,000,000 of the fees earned 310,000, which was their share of the inflation alone.

**Cause.** The cut was taken from the fee collector as a block began. A provider's source, and Interchain Security's own consumer, empty that as a block ends.

**Fix.** [The cut](../x/changeover/internal/keeper/income.go) is taken before the modules begin a block and before they end it, each time from what has come in since their last turns. Both go to the seat whose turn it is. A former provider's seats take only coins that it is paid in: the others had ended in the community pool. An old staker with no stake left gets its pay as commission, for the same reason.

**Weighed.** To set the fees' share aside until the next commit needs an account, and a rule for an absent seat's part. Put back as a block begins, that would have passed for inflation, and the provider would have lost its share of it. To cut the whole balance twice would pay a list's overlap twice.

**Cost.** In an overlap a block has two payments in place of one, and writes what the fee collector holds. Every block has a few more reads.

**Tests.** `TestAnOverlapGetsItsShareOfFeesAndInflationOnceWhateverTheSource`, `TestAFormerProvidersSeatsTakeNothingOfACoinThatItIsNotPaidIn` and `TestAnOldStakerThatHasUnbondedEverythingGetsAllItsPay`.
