# J24. A peer could show a true send in a transaction that no block has

**How it showed.** A peer gave a true send with made-up bytes for its transaction, at a height below the joiner's headers or among their lowest 64. `tx_search` then showed those bytes and their hash.
It could also put the send in any true transaction that had succeeded, or among the own events of any block.

**Cause.** No hash covers events, and the node kept what a peer said about a send's place unless it could refute it.

**Fix.** It keeps a place only if it can prove it: headers prove the transaction and its result, and in those a message names the channel and its response the sequence.
Of any other send it keeps the packet alone, and asks its other peers for a place. `tx_search` shows that in [a stand-in](../node/internal/archive/README.md#packets-whose-transaction-is-not-proven), in which a peer chooses nothing.

**What was not done.** An older header can be proven only by every header since. Peers have dropped those, and if they kept them, one packet that nobody clears would make every archive grow for ever.
The stand-in's transaction is not empty, because CosmJS refuses that, by its source. `@confio/relayer`'s search for sent packets was run against a joiner once, on CosmJS 0.32 and 0.39, and returned the send from its stand-in.
In one rehearsal on a build that placed no send at all, Hermes and our own relayer each woke late with a link to itself and were given stand-ins. All 146 packets arrived.

**A hole in it.** A stand-in is filed at a later height than the send, so `tx.height<=` the true height left an uncleared send out, and said nothing. Such a search is now an error while that send is uncleared
(`TestASearchUpToAHeightDoesNotLeaveOutAnUnplacedSend`, which failed before). The archive has a new table that lists these sends. Our relayer then finds its packets one by one.
`block_search` stays empty: the node holds no such block, and `@confio/relayer` asks both searches and fails if either does, so an error would keep it from ever clearing the send.

**Tests.** `TestAPeerCannotShowASendInATransactionThatNoBlockHas` failed before. `TestAPeerCannotFileASendWhereNoRelayerFindsIt` asserted that a send is shown at the false place, and now that it is shown at none.
`TestOnePeerThatPlacesASendIsEnough`, `TestALateRelayerFindsWhatABlockSent`. `TestEventsAndCommitmentsAreThoseOfIBC` and its twin for IBC v2 hold the reading of messages to ibc-go.

**Cost.** Also with honest peers, a joiner no longer names the transaction or block of a send that is older than its headers, or that a contract, an interchain account, a forward or a block's own logic made.
Three tests that expected such a block of a joiner now expect a stand-in. Every peer is asked once for each such send.
If the only peer that could place it is away just then, it stays in a stand-in. A node that joined before this fix keeps the places that it was told.

**Later.** A start now [proves those places again](bug-N9-wrong-data-of-the-first-release.md).
