# A6. Adding a provider later stopped the chain at that upgrade

**How it showed.** `initial version set to 5, but found earlier version 3`, once the old binary had halted.

**Cause.** The upgrade listed the module's own store as added, a second time.

**Fix.** The store loader adds only what the last commit does not name. The chunked store already passes over a store that it has.

**Tests.** `TestAProviderCanBeAddedByASecondUpgrade`.

**Cost.** None.
