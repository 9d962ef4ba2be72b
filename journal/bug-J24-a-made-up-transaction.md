# J24. A peer can show a true send in a transaction that no block has (open)

**How it shows.** A peer gives a true send with made-up bytes for its transaction, at a height below the joiner's headers or among their lowest 64. `tx_search` then shows those bytes and their hash.
The packet itself is proven against state, so it can still be relayed.

**Cause.** No hash covers events, so nothing says where a send was emitted. Below its headers a node can check no transaction, and just above them [an honest peer may have kept no proof](bug-J7-an-unproven-transaction.md).

**Why it is open.** To refuse such a send would lose an honest one. To insist on a proof among the lowest 64 would gain nothing, since the liar would name a lower height.
An empty transaction in place of every unproven one would give a false hash also when the peer is honest. A cure needs every header back to the oldest uncleared send.

**Test.** `TestAPeerCannotShowASendInATransactionThatNoBlockHas`, which is expected to fail.
