# V43. V42's fix let one account keep the gate shut

Found by an internal tester of [V42](bug-V42-a-whole-block-beside-heartbeats.md)'s fix, which caused it.

**How it showed.** There were two old validators of equal power, one standard and one stock. One account kept payments waiting that each asked for a whole block's gas. In over 100 blocks no heartbeat was saved.

**Cause.** Heartbeats sat out the even heights, and counted on the odd ones. But equal validators keep their heights for good, and the stock one, which had the odd ones, held heartbeats behind its backlog until they expired.

**Fix.** They sit out only after a block that had some, and never in two proposals of one node running.
The second rule alone would let a large set that began in step leave them out of a whole round of turns. The first alone would let the proposer before keep the rest out, by taking one.

**Test.** `TestHeartbeatsTakeTurnsWithATransactionThatNeedsAWholeBlock` asked for turns by height. It now plays several orders of proposers, and failed before. This case and V42's now pass.

**Cost.** A transaction that needs a whole block may get one in three, or every other one of a sole standard proposer's.
