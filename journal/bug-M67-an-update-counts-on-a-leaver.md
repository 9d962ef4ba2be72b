# M67. An update counted on the vote of a validator that had given notice

**Found by** the internal test of holds and notices, 9 January (record5/5).

**How it showed.** A delegation took a leaver from 30% to 34% in the block after its notice. It left, and the chain stalled.

**Cause.** It had signed the last commit, so it was taken for live.

**Fix.** No update counts on one whose notice stands. The update is held until the leaver is silent, and then sheds it.

**Test.** `TestNoUpdateCountsOnTheVoteOfALeaver`.

**Cost.** Such an update waits a few blocks, or as long as that node signs with its notice standing.
