# G17. A key that had its lock and not the block stalled a quorum

The guard keeps a lock's hash, and prevotes for it round after round. CometBFT proposes an earlier block only if its consensus saw the quorum for it. So with one of four away, the rest made no block in 60 s in two cases.
One validator was wiped, and it alone had been locked. Or two had fetched their state again: their logs had the block, but CometBFT replays no log for a height that it enters while running.

Over two-thirds prevoted for such a block, and logged its parts. A validator that did, and sees a prevote for it in a round where it was not proposed, now reads it from its log and proposes it at its next turn.
No lock is given up, and no message is new. `TestAWipedValidatorThatAloneIsLockedDoesNotStallAQuorum` and `TestValidatorsThatMendTheirDataProposeTheBlockThatTheyAreLockedOn` failed before, and pass.

**Cost.** The guard writes two fields of CometBFT's round state, from within consensus's call to the signer. Before such a turn it reads the log back as far as the block.
At first it read only eight files, which a few rounds of large blocks can fill (`TestABlockIsFoundInTheLogHoweverMuchCameAfterIt`).

**Still open.** If every running validator that prevoted for the block has lost its log, only an absent one has it, and may have committed it. Any other block could then be a fork, so the chain waits
(`TestAStallEndsThoughNoRunningNodeHasTheLockedBlock`, marked as expected to fail). It also waits if [another key that it needs is locked on an earlier block](bug-G23-two-locks.md).
