# F5. A transaction that no block took kept the mempool full

**How it showed.** One that asked for a whole block's gas was left out of every block that had anything else, and all that its signer sent after it held room for nothing. Clients got `mempool is full` beside empty blocks.

**Cause.** Nothing ever gave such a transaction a turn.

**Fix.** Every fourth block begins with the oldest transaction that weighs over a sixteenth of a block and has waited four blocks. The classes take turns at that. What the chain's limits no longer let in is dropped once blocks have passed it over.
Many of them could still keep the pool full beside three empty blocks in four. So while several wait, they and what is behind them are refused once the pool is half full.

**Tests.** `TestWhatNoBlockWillTakeCannotKeepThePoolFull`, `TestManyHeavyTransactionsCannotKeepThePoolFull`, `TestWhatTheChainsLimitsNoLongerLetInIsDropped`.

**Cost.** Whoever pays for a whole block's gas can have one block in four, and heartbeats then wait a block. On a chain whose blocks have room for fewer than sixteen usual transactions, only half of the pool is used.
