# M8. A chain could not restart without validators that were gone

**How it showed.** After `export --jail-allowed-addrs` the new chain still had the jailed validators, and made no block.

**Cause.** The module exported its own copy of the set, which only a block updates.

**Fix.** While staking is in power, an export takes staking's set if that has changed since the last block. During a hold it differs anyway, so the module keeps the hash of what is held.

**Tests.** `TestAChainThatNeverChangedHandsRestartsOnItsStakingSet`, `TestAnExportDuringAHoldTakesStakingsSetOnlyIfTheExportHasChangedIt`.

**Cost.** A field in the state. As on any chain, light clients cannot follow such a restart.
