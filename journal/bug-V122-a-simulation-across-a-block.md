# V122. A good payment's simulation failed

**Found by** the internal test of answers, January 2027. On a standard node 23 of 3,714 failed with `index uniqueness constrain violation`.

**Cause,** by reading. A simulation begins from the check state, which reads the trees that a block is written to. From that block's beginning to its commit it sees parts of both states.

**Fix.** One that fails in that time is run again after the commit, twice at most. Holding the lock throughout would let each stranger's simulation hold up blocks, and the lock is free between a block and its commit anyway.

**Beside it,** from the review of dependencies: a request with the SDK's old field `tx` was not given the sender's waiting sequences, and failed with a mismatch. It is now put into the new form at the door.

**Tests.** `TestASimulationDoesNotFailForABlockThatWasWrittenUnderIt`, whose application stands in for the race, and `TestASimulationInTheOldFormFollowsTheSendersWaitingTransactions`. Both failed before. The first load was not run again.

**Cost.** A simulation that truly fails during a block is answered after its commit, and runs up to three times.
