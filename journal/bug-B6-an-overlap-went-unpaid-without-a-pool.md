# B6. An overlap went unpaid after a module, or without x/distribution

**Found by** an internal review. It was listed as U45.

**Cause.** A seat was paid only as a bonus is, through the community pool. A module pays no bonus, and some chains have no pool.

**Fix.** If that way pays nothing, the payroll pays the seat's payee from the fee collector.

**Still open.** A module that names no payees gives us no account to pay, and Interchain Security's own consumer is one. To name its rewards account as every validator's payee would also show in the signers' query and in an EVM's coinbase, and would strand coins that the provider does not take. Those seats' share stays with the stakers.

**Cost.** None.

**Tests.** `TestAModulesValidatorsArePaidForAnOverlap`. A chain with no pool takes the same path, and has no test of its own. `TestAnOverlapIsPaidAfterAModuleThatNamesNoPayees` is marked as expected to fail.
