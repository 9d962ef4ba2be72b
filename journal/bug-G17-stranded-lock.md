# G17. A key that had its lock and not the block stalled a quorum

The guard keeps a lock's hash, and prevotes for it round after round. CometBFT proposes an earlier block only if its consensus saw the quorum for it. So with one of four away, the rest made no block in 60 s in three cases.
One validator was wiped, and it alone had been locked. Or two had fetched their state again: their logs had the block, but CometBFT replays no log for a height that it enters while running. Or the logs were lost.

Each validator now syncs a block to `config/prevoted` before it prevotes for it. If it sees a prevote for that block in a round where it was not proposed, it proposes it at its next turn, from there or from its log.
No lock is given up, and no message is new. To keep the block only with the lock would not do, since a key that forgot may be unable to propose.

Over two-thirds prevoted for such a block, so over a third of the power in any running quorum did. Less than a third may sign after forgetting, so one of those has its `config`, and may propose.

`TestAWipedValidatorThatAloneIsLockedDoesNotStallAQuorum`, `TestValidatorsThatMendTheirDataProposeTheBlockThatTheyAreLockedOn` and `TestAStallEndsThoughNoRunningNodeHasTheLockedBlock` failed before, and pass.

An internal review found a fourth case. If the precommits of a quorum are still known, every node waits to commit the block, and no round follows. With the logs lost, three of four made no block in 60 s.
The guard now gives consensus a decided block from that folder. That is the case "it is decided" of the last test.

**Cost.** Every block is written and synced once more, before the prevote, and `config` needs room for a block for each round of the undecided height. That has not been timed.
The guard writes three fields of CometBFT's round state, from within consensus's call to the signer. If it has no copy, it reads the log back as far as the block.
At first it read only eight files, which a few rounds of large blocks can fill (`TestABlockIsFoundInTheLogHoweverMuchCameAfterIt`).
