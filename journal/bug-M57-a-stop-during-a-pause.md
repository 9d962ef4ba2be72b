# M57. A clean stop during another's pause stalled the chain for good

**Found by** the internal test of the module's fixes, 9 January (chain3/3).

**How it showed.** Two validators of 20% stopped, the second while one of 10% missed two blocks. That one's return left 60 of 100. A regression of the fix for [N5](bug-N5-a-restart-costs-a-seat.md), never released.

**Cause.** The chain shed only if that gave a quorum to the signers of the last commit, and there was no later block in which to think again.

**Fix.** The rule of [M55](bug-M55-the-wrong-leaver-is-shed.md), and `must_stay`, also provide for the silent coming back (`View.Outlooks`). If the chain needs the votes of a leaver that still signs, it sheds only those that have gone.

**Tests.** `TestAStopDuringAPauseCostsNoMoreThanThePause`, and M55's sequences.
