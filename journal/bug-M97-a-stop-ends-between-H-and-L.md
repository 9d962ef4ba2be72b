# M97. A clean stop at an armed gate ended at H, and L never came

**Found by** the internal test of clients' records, 9 January (record6/1).

**How it showed.** Of four equal validators one had crashed, and another was stopped at L-3. It gave notice, signed H and exited, and the chain stalled. Three or four that stopped together did the same with no crash.

**Cause.** While a plan was pending, `must_stay` asked only whether shedding would free the validator, and not whether the swap would. And the node, after the one block more that it always signs, went by the answer from before that block, which was H.

**Fix.** While the gate is armed, a validator must stay if those who are neither silent nor leaving lack a quorum. The node asks again after its last block.

To say so only where no outlook has a quorum would miss the crash, since the second outlook counts on the silent coming back.

**Test.** `TestWhileTheGateIsArmedThoseWhomLNeedsStayForIt`, and "its last block is H" in `TestAStopWaitsForItsNoticeAndNoLonger`.

**Cost.** Such a stop takes until L, and 40 s at most. If the gate closes again, or L is further off than that, the validator goes, and the chain stalls as an unmodified one would.
