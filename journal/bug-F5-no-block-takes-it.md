# F5. A transaction that no block took kept the mempool full

**How it showed.** One that asked for a whole block's gas was left out of every block that had anything else, and all that its signer sent after it held room for nothing. Clients got `mempool is full` beside empty blocks.

**Cause.** Nothing ever gave such a transaction a turn.

**Fix.** Every fourth block begins with the oldest transaction that weighs over a sixteenth of a block and has waited four blocks. The classes take turns at that. What the chain's limits no longer let in is dropped once blocks have passed it over.

**Tests.** `TestWhatNoBlockWillTakeCannotKeepThePoolFull`, `TestWhatTheChainsLimitsNoLongerLetInIsDropped`.

**Cost.** Whoever pays for a whole block's gas can have one block in four, and heartbeats then wait a block. Many such transactions still hold room while they wait for their turns, one in four blocks.
