# B114. A client that could skip to the tip was left to expire

**Found by** an internal review, by reading, in January 2027.

**Cause.** The need `handoff` came before `age`, so while the way to L was missing, the courier did nothing else for that client. And if L itself was missing, a client that could skip only thanks to an overlap was left until `age`, which may come after the overlap's end.

**Fix.** If L, or the way to it, is pruned, the courier takes the client to the tip: the need `bypass`. If the search fails for another reason, it still refreshes a client that is of age.

**Weighed.** Going to the tip after any failure is simpler. But an endpoint could then buy an update with each header that it forges. A height is pruned only if no endpoint has it, so that pays once for each handoff.

**Cost.** One update that may not have been needed, after a pruned handoff that changed little.

**Tests.** `TestAClientThatCannotBeGivenTheHandoffHeaderCrossesInTheOverlap`, and two rows of `TestDecide`.
