# G63. A restart stalls the chain if a needed validator is behind a distant unmodified node

Found by the internal test of signing, January 2027, as signing/2.

**How it shows.** With 75% running, the restarted validator says `no_quorum` for good.

**Cause.** Calls do not cross an unmodified node, and word of one travels only two hops.

**Fix.** While a block is late, nodes pass that word on along their configured links, with a count of hops that ends at 16. A validator that has it from afar goes by its neighbours' heights, as one behind an unmodified sentry does.
It does so only if those that it hears, and those whose votes it has at that height, are over two-thirds. Otherwise one unmodified node anywhere would let every validator do without a quorum.

To count old votes with no word of an unmodified node was weighed. A restored node has such votes in its own log, so it would then need nobody at all.

**What failed.** The first version took the word from `unguarded`, which is sent only to a peer that asks. Its test passed, since new sentries ask for 5 s, and the script did not.

**Test.** `TestAValidatorSignsIfTheRestOfItsQuorumIsBeyondADistantStockNode` runs a line of three sentries. It takes the place of the marked test, which named a field and not the outcome.

**Cost.** Bulletins gain `distant`. A sentry on 0.2.0 ignores it, and so does not pass it on.
