# V73. With CometBFT's mempool, a vote does not get through a full one

Found by the internal test of transactions, January 2027 (transactions/5).

**How it shows.** It waits 8 s among the payments, and is told that there is no room.

**Cause.** That backend keeps its reserve for what is owed, and has none for governance, relays or evidence.

**Fix.** It has a second reserve, of a tenth of its size, for transactions that have only such messages. Those wait in no line while it has room, from clients or peers, and neither reserve can take the other's. A message's name in a memo gains nothing.

**Test.** `TestAVoteGetsThroughAFullMempool` failed before.

**Cost.** That mempool can hold a fifth more than `size`, where it was a tenth. An application's own mempool may still refuse by its own limit.
