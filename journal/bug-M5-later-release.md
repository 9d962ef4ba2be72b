# M5. A later release without `Provider` halted the chain

**How it showed.** `no concrete type registered for type URL /changeover.provider.v1.Terms`, in `EndBlock`, on any chain whose plan had ever named a provider.

**Cause.** Only `withprovider` registered those terms, and past plans are decoded.

**Fix.** The terms have a package of their own, with nothing of Interchain Security, and the module always registers them. Leaving them packed would have mended blocks, but not x/gov's queries and export, which hold the same plans. `Load` refuses a release without `Provider` while one is in power or planned. Evidence from a provider's time is logged, and fails no block.

**Tests.** `TestAChainThatIsDoneWithProvidersMakesBlocksWithoutTheirCode`, `TestAReleaseWithoutProvidersIsRefusedWhileOneIsNeeded`.

**Cost.** On a chain without `Provider`, a plan that names one now fails when its vote ends, and not when it is proposed.
