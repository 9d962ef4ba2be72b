# V120. A lying peer placed a true acknowledgement in the wrong transaction

**Closed after 0.3.0:** see [the last section](#every-fetched-acknowledgement-is-a-placeholder).

**Found** by the review of [N1](bug-N1-late-acknowledgements.md)'s fix. A joiner showed a late acknowledgement in the transaction that had delivered its packet.

**Cause.** No result says whether a delivery wrote its reply at once, and the archive believed the first peer that said so, even against another's word.

**Fix.** If any source says that a transaction left a reply unwritten, every acknowledgement that is given in it goes into a stand-in, whichever word came first. A joiner asks three peers for those deliveries.

**Test.** `TestOnePeerCannotPlaceALateAcknowledgementInItsDelivery` failed before.

**Cost.** The prompt acknowledgements of such a transaction lose their place too, and a liar can bring that about for any. Relayers use stand-ins as usual, but a search with a lower upper bound fails.

**Still open** if no source contradicts the liar: `TestPeersThatAllLieCannotPlaceALateAcknowledgementInItsDelivery` is marked. Nothing signed tells that lie from a prompt reply.
The only whole cure is a stand-in for every fetched acknowledgement, which would fail every search by height for one, on every honest joiner.

## Every fetched acknowledgement is a placeholder

The whole cure was built, and the rule that weighed one source's word against another's was deleted. It looked like a deletion alone, and was not: a placeholder has no transaction, and the delivery is the only proof of an acknowledgement's packet. A node that joined from a joiner would have got nothing that it could verify, and after a handoff every node is a joiner.

| Option | Why not |
|---|---|
| Serve as a placeholder whatever the index cannot confirm, and store as before | The placeholder needs a fixed height. One that moved with the tip would be above the height at which Hermes asks, and Hermes drops such an answer. |
| File each delivery with those that await a reply | A joiner fetches all of those, in turn, from three peers. That is every relayer's transaction of the window, three times. |
| **File the acknowledgement as unplaced, and keep its delivery in a table of its own** | Chosen. Peers are answered as before, so nothing changes on the wire, and nodes of 0.3.0 can be sources. |

Such an acknowledgement leaves the archive with its delivery's header, as it did before. If it stayed until its placeholder left the window, later joiners would be offered it with no proof, and would report it as lost for a whole window.

An archive of 0.3.0 does not say which acknowledgements it fetched. At its first start, each one below the block store's first block becomes a placeholder. That takes in the node's own from pruned blocks, but its index is asked first for those.

**Cost.** On a joiner, a search for an acknowledgement from before it joined fails if it has an upper bound below the join. Hermes and the courier give none. The disk holds one more row of about 80 bytes for each. A transaction that both delivered and sent a packet is stored twice.

**Tests.** `TestPeersThatAllLieCannotPlaceALateAcknowledgementInItsDelivery` lost its mark. `TestAnAcknowledgementThatAnEarlierReleaseFetchedLosesItsPlace` has the migration, and a second joiner. Three older tests required a fetched acknowledgement's true place, and now require its placeholder.
