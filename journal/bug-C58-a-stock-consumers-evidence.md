# C58. A courier dropped the evidence from a chain's time as a stock consumer

Found by the internal test of hubs, January 2027 (hubs/2).

A provider's validator that had signed twice kept its stake, and the courier said nothing.

**Cause.** It knew only consumers that a plan had named, and searched no block up to the first handoff.

**Fix.** It reads the consumer's id from the parameters of Interchain Security's module, if the chain has that, and charges to it every height up to the first handoff. That costs one more query with each search.

The first version imported that module's types, which made every program that also links our own copy of them panic at its start. It also overlooked that our module answers the same query, for a plan's consumer. An id that a plan names is now left out.

**Test.** `TestEvidenceFromAStockConsumersTimeIsCharged`.
