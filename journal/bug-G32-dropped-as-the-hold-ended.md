# G32. A node could lose L as its hold ended

Found by an internal tester of the core, by reading. A hold gave consensus the block's parts only if consensus lacked the block. But a node in round 0 may have L as that round's proposal, while the quorum is of round 1.
Consensus drops the proposal as it enters round 1 to commit. A peer that has been asked for votes takes the node to be at L+1, and sends no parts, so the node stayed at L.

The hold now always hands over its parts, after the votes. Votes of a round with no quorum go first, since those of a later round would take consensus out of its commit, and drop the parts again.

`TestABlockThatWasProposedInAnEarlierRoundIsCommittedWhenTheHoldEnds` failed before, and passes. The cost is that L is written to the consensus log once more.
