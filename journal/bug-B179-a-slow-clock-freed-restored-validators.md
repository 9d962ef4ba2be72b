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

**The review's script** no longer shows a fork when the clock is set back, or starts 67 minutes slow. **It still does when the clock starts eleven minutes slow,** a minute more than the snapshot's age, of which the script's own steps use up a part. By our reading the home then looks like one that has just crashed. No margin closes that, since a clock can be slow by exactly that age. It is [K7](bug-K7-restored-whole.md).

**Left.** A node with a slow clock still takes a block for new if it gets that only after its start, as from a peer that was restored from a slightly later snapshot. That was not run, and has no test.

**Test.** `TestARestoredValidatorDoesNotTakeItsOwnLastBlockForANewOne`. Both of its cases fail if the two times are one. `TestAClockThatIsBehindTheHomesRecordShowsNoQuickRestart` failed with the old margin.
