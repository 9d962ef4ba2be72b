# M2. Two tiny validators could keep the gate shut for ever

**How it showed.** With 90% ready, the gate was still shut after 20 patiences, at a cost of 79 delegated coins.

**Cause.** Any new high restarted the patience, however small.

**Fix.** New highs count for nine patiences from when a quorum is first ready, so the gate opens after ten at most. A least size of rise would have let a holder of a few percent go on.

**Tests.** `TestTwoTinyValidatorsCannotRestartPatienceForEver`.

**Cost.** A field in the state. Honest validators that arrive for longer than that are not waited for.
