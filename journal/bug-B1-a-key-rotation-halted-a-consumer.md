# B1. One key rotation halted a consumer on SDK 0.55

**Found by** an internal review.

**How it showed.** A stranger registered a signer's public key in x/staking with one coin, and rotated it to another. Two blocks later every node failed with `no validator signing info found`, and again at each start. A rotation *to* a signer's key overwrote its missed blocks.

**Cause.** The provider's validators were counted in x/slashing's own store, where staking's hooks write. Two patches already undid some of what those hooks do. SDK 0.55 added a hook that deletes.

**Fix.** [`uptime.Counter`](../x/changeover/internal/uptime/counter.go) counts by x/slashing's rules, with its events, in the provider's store. The signing infos' queries show it. Both patches and the stand-in staking keeper are gone. The migration moves the counts over, and begins a missing one afresh, so by reading a chain that is already halted goes on. [The survey](what-can-fail-a-block.md) has the other errors that were closed.

**Weighed.**

| Option | Against it |
|---|---|
| Only start a missing info afresh | A validator could then wipe its own misses for a coin, or be given another's. |
| Refuse the two messages for a signer's key | Precompiles go round the router, and an honest validator may use one key for both. |
| A second x/slashing keeper on a prefix | It needs a store adapter and a copy of the parameters. Its export misplaces misses where a chunk is lacking. |
| The lists' signing infos | They go by a member's first key. Whoever has stolen a former key could assign it on the provider, and share the member's count. |

**Cost.** Contracts and store proofs no longer see a provider's validators in x/slashing's store. The provider's genesis section has a new field. What a staker missed before a provider's time now counts again on a return to staking, as after a list.

**Tests.** `TestAStrangersRotationLeavesAProvidersValidatorAlone` on SDK 0.55, `TestASigningInfoThatIsLostFailsNoBlock`, `TestAProvidersCountOfMissesOutlivesAnExport` and `TestAProvidersCountOfRelease4GoesOn`. `TestBlocksMissedUnderStakingDoNotCountUnderAProvider` read x/slashing's store, and now asks the query.
