# M58. Two nodes that stopped within one slow block were gone before the chain could keep them

**Found by** the internal test of the module's fixes, 9 January (chain3/4).

**How it showed.** With blocks of 6 s, two validators of 20% exited after 5 s, and the chain stalled. So did 0.2.0.

**Cause.** The wait for a notice's block was 5 s on any chain, and 1 s whenever a block was overdue, as in an absent proposer's turn.

**Fix.** It is 5 s more than three of the chain's blocks take. An overdue block shortens it only by the time since the last. Beside a seated leaver it is 40 s ([M55](bug-M55-the-wrong-leaver-is-shed.md)).

**Cost.** During a plan, a stop takes longer on a slow or stalled chain. The most is still 40 s.

**Tests.** `TestAStopWaitsForItsNoticeAndNoLonger` and `TestWhileALeaverHasItsSeatTheNextStaysUntilTheChainHasItsNotice`.
