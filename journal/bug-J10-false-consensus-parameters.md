# J10. One lie about consensus parameters ruined a home for good

**How it showed.** A server said that vote extensions were on. The node refused its first block from every peer, through three starts.

**Cause.** A signed hash covers only the block's limits. The rest were believed until the first block, which they could keep from ever coming.

**Fix.** At each start of a node that has a state and no block yet, the parameters are read from the application's verified state, before CometBFT is built.

**Test.** `TestFalseConsensusParametersFromAnRPCServerDoNotRuinAHome`. **Cost.** None that we saw.
