# G35. A chain that restarted from an export under a new id made no block

Found by an internal tester of the index and the mempools.

**How it showed.** Validators halted, exported, took a new chain id, reset their data and started. Consensus failed with `AddVote() on nil VoteSet`, and again at each later start, from its log.

**Cause.** [K9's fix](bug-K9-last-commit.md) keeps the last commit in `last_signatures.json`, which outlives the reset. The guard gave its votes to consensus unless their height was decided, and a new chain has decided none.
CometBFT takes a precommit for the height below its own for a late one, and adds it to the last commit before it verifies anything. At the first height there is no such commit.

**Fix.** The guard casts no vote below the chain's first height. The old chain's votes for later heights are refused by consensus, for their signatures.

**Test.** `TestNoVoteIsCastBelowAChainsFirstHeight`, in the signer, failed before.

**Cost.** None.
