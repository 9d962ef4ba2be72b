# V103. A broadcast could wait for its check for over a minute

**Found by** the internal test of the record, January 2027, which saw it once.

**How it showed.** After a cut, a crowded node with CometBFT's mempool answered 886 broadcasts after 62 s or more.

**Cause.** The minute bounded only the wait for a receipt or a block, and not the line for checks before it.

**Fix.** The front end ends that wait after 58 s, with either mempool, and says that there is no room.

**Test.** `TestABroadcastThatWaitsForItsCheckIsAnsweredWithinAMinute` fails without it.

**Cost.** A timer for each request.
