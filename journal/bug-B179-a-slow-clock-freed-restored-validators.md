# B179. A clock that was behind freed restored validators, and they forked

**Found by** [an internal review](internal-review-37.md) of the fix of [B106](bug-B106-a-start-in-the-future.md), on real nodes, three times in three. That fix caused one of its two forms.

**How it showed.** Both validators were restored from a disk image of ten minutes before, and rightly withheld their votes. Their clocks were then set back eleven minutes. Within 7 s they had signed second blocks at five heights, and a payment that had code 0 was gone. With clocks that were slow from the start, 0.4.0 forked too.

**Cause.** The guard takes a block that is dated after its start for proof that the chain has gone on. B106's fix moved the start back with the clock, so the snapshot's own last block passed for a new one. A slow clock at the start did the same.

**Wrong guess.** B106's entry says that moving the start back risks no more than a start with that clock does. That was true, but nobody had asked what such a start risks.

**Fix.** The guard keeps two times. Calls count from the start, which follows the clock back. Blocks and votes can come from the node's own disk, so they count from a time that never goes back, and is never before the home's last block. A start that is dated over 30 s before the home's record now counts as a long absence, where the margin was five minutes.

| Option | Verdict |
|---|---|
| Undo B106 | No. It would leave the slow start. |
| Count from the home's last record of its own clock | No. After a run with a clock two hours fast, a live chain's blocks would not count for two hours. |

**Cost.** A validator whose clock is behind its last block no longer signs at once. It waits as after any other start. One whose clock went back by over 30 s across a restart is treated as long absent, so in a stall it can need the override.

**A second wrong guess.** After the first fix, the script still forked with a clock that started eleven minutes slow. We put that down to K7, since it passed at 67 minutes. [The next review](internal-review-38.md) showed that the node never gave the guard its last block's time: the field was zero at every real start, and the unit test set it by hand. At 67 minutes the validator did sign, and only `block_time_tolerance` kept a block from coming. The time now comes from the block store. Both reviews' scripts then withhold, with clocks 11 and 60 minutes slow, and with a last block that is stored but not executed. No Go test covers that wiring, since it needs a process with a wrong clock.

**Left,** with no tests:

- A clock that is slow by about the snapshot's age hides it. That is [K7](bug-K7-restored-whole.md).
- By reading, a slow clock still takes for new what is later than the home's last block: votes in its own log, or a block from a peer that was restored from a later snapshot.
- B106 is back for remote signers, as in 0.4.0. After a fast clock is set right, such a node claims no lease until it is restarted. To let the second time follow the clock back would mend that, and widen the line above. We chose the stall.

**Test.** `TestARestoredValidatorDoesNotTakeItsOwnLastBlockForANewOne`. Both of its cases fail if the two times are one. `TestAClockThatIsBehindTheHomesRecordShowsNoQuickRestart` failed with the old margin.
