# G54. A standby voted ahead against another home's lease

Found by the internal review of the design, January 2027, as B6.

**How it showed.** In a unit test, a new validator's standby held L behind an unmodified node. After 5 s it prevoted for nothing at L+1, where the holder may prevote for a block.

**Cause.** `SignAhead` excused every refusal once the node had listened for long enough.

**Fix.** It passes `policy.rule` like any other signature. Listening stands in for the quorum probe, and for nothing else.
The reverse case was open too: a standby that gets the lease in L itself cannot know whether the former holder has voted ahead. It signs at L+1 only once it has seen that vote, or shares the signer.

**Tests.** `TestAStandbyDoesNotVoteAhead` and [the model](signing-model.md) fail without the first. `TestAStandbyThatGetsTheLeaseInTheOldSetsLastBlockDoesNotContradictAVoteAhead` is of the second.

**Cost.** If a failover lands in L, and L+1 needs that key, it needs the override.
