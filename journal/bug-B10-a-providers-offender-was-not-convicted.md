# B10. A key that signed twice under a provider could be listed

**Found by** an internal review.

**How it showed.** The next list seated and paid that key, and it kept its seat in an overlap. In the other direction, a key that a list had convicted signed again on a return to staking.

**Cause.** Each source was left to record its own offenders. The provider's recorded none, and staking read only its own.

**Fix.** `Keeper.convict` is the one way in. It has the source punish, and then bars the key and tombstones its signing info, whatever the source did. Once a chain has had a plan, staking offers no convicted key. Its stake is not slashed for another source's time.

**Weighed.** To jail such a staker at the swap would let the gate count it, and seat it for a block. A provider's or a module's own set is still seated as it is: the provider would go on paying a validator that we had left out.

**Cost.** An offence under a provider now has x/slashing's events, with no coins burned. Such a staker stays bonded with no seat until it unbonds. Offences under a provider before the upgrade left no record, and stay unknown.

**Tests.** `TestAKeyThatSignedTwiceUnderAnySourceIsSeatedByNoList`, `TestAProvidersOffenderFromBeforeLLosesItsSeatInTheOverlap` and `TestAKeyThatAListHasConvictedGetsNoSeatFromStaking`.
