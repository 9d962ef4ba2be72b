# B20. Evidence that was sent again stayed pending, and stalled or split the chain

**Found by** an internal review, January 2027.

**How it showed.** After one double-sign, a peer with no key repeated a piece of evidence for 4 s. A validator that got it while committing it kept it as pending. All its later proposals were refused with `evidence was already committed`, and a restart did not help. If over two-thirds kept it, they committed it again, and every other node stopped at that block for good.

**Cause.** CometBFT deletes "pending" and then writes "committed", with no lock against a peer's `AddEvidence`. We had put an fsync between the two. `CheckEvidence` takes whatever is pending for valid. Our check at a start read only the last block.

**Fix.** The node wraps the pool that the block executor asks.

- A block's records are written first, in one synced batch. Under the same lock, a write of "pending" fails if the piece is committed.
- A start deletes every pending piece that is committed.
- The node does not propose or prevote for evidence that is committed, expired, or older than its headers, and it follows a quorum that commits such a block. So a chain that has one syncs, and stock validators cannot stop our nodes that way. False evidence still makes a block invalid.

Reading for the same mistake found the expired case. CometBFT reckons when to prune from the oldest piece that it has at the time, so an older one that comes later outlives its expiry, and is proposed.

**What else was weighed.** The review suggested calling a committed piece pending in the database, as we did for a piece without a header. The database cannot tell a peer's question from a proposal's. We kept the height of the last such question, and a peer that repeated one committed piece could then have had the node refuse all evidence up to that height. The wrapper sees the proposal's own list, and costs one private field. It also covers attacks on light clients, which CometBFT checks even when they are pending. So the archive no longer holds block sync back, and consensus no longer stops and restarts for it. Both mechanisms are deleted, with the archive's test of the first.

**Cost.** One load of CometBFT's state for each check of a block that has evidence. A stock node keeps CometBFT's own, far narrower race, and still refuses a block that repeats a piece.

**Tests.** `TestAPieceThatArrivesWhileItIsCommittedIsNotKept`, `TestAStartDropsWhatIsPendingAndCommitted`, `TestABlockThatRepeatsEvidenceIsFollowedButNotVotedFor` and `TestAPieceThatHasExpiredWhilePendingIsNotProposed`, which all failed before. `TestAJoinerOutlivesAnOldAttackOnLightClientsThatComesBeforeItsArchive` used to wait for consensus to stop, and now requires that it does not.
