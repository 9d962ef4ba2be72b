# H5. Setting a clock right stalls the chain

Found by the internal test of power and clocks, January 2027 (power/1).

**How it shows.** A needed validator's clock is set back five minutes, and no block comes for as long.

**Cause.** `rounds.end` takes its deadlines from CometBFT's `StartTime` and `CommitTime`, which have no steady reading.

**Open.** No fix has been tried yet. `TestSettingTheClockBackLengthensNoWait` is marked.
