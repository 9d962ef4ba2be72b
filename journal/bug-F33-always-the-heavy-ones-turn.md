# F33. Heavy transactions could keep heartbeats out of all of one fast validator's blocks

Found by reading, while [V43](bug-V43-turns-by-height.md) was fixed. It was shown in the mempool alone.

**Cause.** Since [F5](bug-F5-no-block-takes-it.md), every fourth height begins with a heavy transaction, which may leave room for nothing. One of four equal validators proposes just those heights. If the others are stock nodes with a backlog, nobody takes a heartbeat.

**Fix.** While heartbeats wait, a node does not begin two of its proposals running with a heavy transaction.

**Test.** `TestHeavyTransactionsCannotKeepHeartbeatsFromAllOfOneProposersBlocks` failed before.

**Cost.** In such a set, and only while heartbeats wait, heavy transactions have one block in eight.
