# H5. Setting a clock right stalled the chain

**Found by** the internal test of power and clocks, January 2027 (power/1).

**How it showed.** A needed validator's clock was set back five minutes, and no block came for as long. Unmodified nodes went on.

**Cause.** `Rounds.end` took its deadlines from CometBFT's `StartTime` and `CommitTime`, which have no steady reading. The signing guard judged by `StartTime` too whether a height was late.

**Fix.** `Rounds.steadied` puts both on the steady clock before any use, and bounds them by the start of the wait. The guard notes each height's start once, on the steady clock.

**Test.** `TestSettingTheClockBackLengthensNoWait`. `TestSettingTheClockBackDoesNotKeepAHeightFromBeingLate` is of the guard. Writing it showed that a step back while the last block ran still put off lateness by as much, so the guard bounds the wait by `timeout_commit` too.

**Cost.** A step back can still lengthen each wait of that one height by up to `timeout_commit`.
