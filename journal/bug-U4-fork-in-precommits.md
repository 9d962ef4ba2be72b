# U4. A fork that showed only in precommits passed

**How it showed.** A record in which a whole set had precommitted a second block, in another round, passed 1.3 and 1.10.

**Cause.** 1.3 looked only at headers that came with a commit.

**Fix.** It adds up every valid precommit of a height, in commits or not, by round and block. Two blocks with a quorum each are a fork, also at the height after the last verified one.

**Test.** `TestAQuorumOfPrecommitsForAnotherBlockIsAFork`.

**A hole.** An internal review found that 1.3's other fork, a quorum of the old set above L, was still seen only in commits. It is now seen in precommits too (`TestTheOldSetsPrecommitsAboveLAreAFork`).

**Cost.** None that we measured.
