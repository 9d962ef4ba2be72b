# M17. A far smaller set could not make its first block under load

**How it showed.** An internal review of [M16](bug-M16-larger-set.md) read it in CometBFT. A test then took a chain from 184 validators to 4, and a full proposal for L+1 was larger than `block.max_bytes`.

**Cause.** CometBFT reserves room for the last commit by the size of the set that signs the new block, and not of the one that made the commit. That is too little once a set shrinks some thirty times.
Every node refuses such a block, every proposer with a block's worth in its mempool makes one, and no mempool drains meanwhile.

**Fix.** The wiring takes the shortfall off what `PrepareProposal` is offered. Other blocks lose nothing, so no transaction that a mempool admits is kept out for longer than that one block.

**Test.** `TestAFullBlockHoldsTheCommitOfAFarLargerSet`.

**Cost.** A proposer reads the active set once more.
