# V73. With CometBFT's mempool, a vote does not get through a full one

Found by the internal test of transactions, January 2027 (transactions/5).

**How it shows.** It waits 8 s among the payments, and is told that there is no room.

**Cause.** That backend keeps its reserve for what is owed, and has none for governance, relays or evidence.

**Open: not yet tried.** `TestAVoteGetsThroughAFullMempool` is marked.
