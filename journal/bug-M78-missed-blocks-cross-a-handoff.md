# M78. Blocks missed under one source were punished by the next

**Found by** reading, in the internal test of sources, January 2027. The test below then showed it.

**How it showed.** A key in both sets missed blocks under a provider. Staking then jailed it before it had missed half of a window there.

**Cause.** Both count in x/slashing's records.

**Fix.** The counts are cleared at the end of L+1, when a provider comes to power or loses it.

**Test.** `TestBlocksMissedUnderAProviderDoNotCountUnderStaking`, and its reverse.

**Cost.** One walk over the signing infos at such a handoff.
