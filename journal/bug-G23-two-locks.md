# G23. Two keys that are locked on different blocks can stall a quorum

Not fixed. One validator of four locks on a block in the first round, and another on a second block in the next. Only the second saw the quorum that would release the first. It is wiped, and a third, whose prevote it alone had, is away.
Each key then prevotes for its own block, and the quorum needs both (`TestTwoKeysLockedOnDifferentBlocksDoNotStallAQuorum`, marked as expected to fail). The chain waits for the absent validator. With a restart in place of the wipe, it resumed.

Neither lock can safely be given up: for all that its holder knows, one other validator is lying, and the absent one has committed that block. The cure is to keep a lock's prevotes with it, in `config`, and to pass them on. That was not built.

By reading, the same stall needs no second lock if every running validator that has the later block saw a quorum for the earlier one: it proposes that, and [G17](bug-G17-stranded-lock.md)'s cure leaves such a proposal alone.
