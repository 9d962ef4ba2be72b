# M79. Candidates who arrived one by one put a follower's swap off

**Found by** reading, in the internal test of sources, January 2027. The test below then showed it.

**How it showed.** Each arrival began the patience again, beyond the promised ten.

**Cause.** The follower has its own patience, which lacked the gate's bound.

**Fix.** It ends ten patiences after enough were ready.

**Test.** `TestCandidatesWhoArriveOneByOnePutTheSwapOffForTenPatiencesAtMost`.

**Cost.** One more field, `enough_since`.
