# N1. Joiners dropped acknowledgements that were written after their deliveries

**How it showed.** A review ran it on the archive's test chain. An application such as packet forwarding writes its acknowledgement in a later transaction or block.
A joiner was given that, could not prove it, and left it out. After `archive-patience` it called its archive complete, and a search for it was empty.
Once the old nodes had gone, an error acknowledgement could never refund its sender.

**Cause.** State commits to the reply alone, so the packet was proven by the transaction that emitted the event. That is the delivery only if the reply comes at once. And what every source had denied was forgotten.

**Fix.** The archive keeps each transaction that delivers a packet and writes no reply, for as long as its header. A late acknowledgement is proven by that and by its commitment.
Nothing proves where it was written, so it is shown in a stand-in, like [such a send](bug-J24-a-made-up-transaction.md). From a stock server the delivery is found by `recv_packet`.

| Design | Why not |
|---|---|
| Send the delivery with the acknowledgement | A node that joins between the two executes the reply and never sees the delivery. That is the usual case at a handoff, and the next joiner could prove nothing |
| Fetch only the deliveries that still await a reply | The peer is ahead of the joiner's snapshot, so it may have seen a reply that the joiner will execute itself |
| Serve the packet unproven, since the counterparty checks it | One liar would strand the refund just the same |
| **Fetch every such delivery in the window, first** | Chosen. Nothing shows that a list is whole, so three peers are asked, and any that gives an acknowledgement which cannot be proven |

**What is given up is a gap.** A search that names a packet in a gap always fails. For wider searches there is a trade-off. State commits to acknowledgements for ever, so on a chain older than its window every joiner gives up thousands.
`@confio/relayer` asks for all of a connection's packets, with no lower bound, and would never work again. So a wider search fails only for a gap that is known to be in the window: the archive reaches height 1,
or holds the delivery, or a configured peer or a server has offered it. A stranger's offer does not count, since most replies are the same few bytes. Such a gap is asked for again after each `archive-patience`.

**What the error costs.** By the source of Hermes 1.11 (`query_packet_events_with`), a failed search ends that round of clearing, where an empty one is passed over with a warning.
So one packet that nobody has holds up the later ones of its channel until the operator lists it under `excluded_sequences`, which the error names. That was read, and not run.

**Wrong guesses.** A gap first lasted a whole window from the join. On a busy chain some delivery has always just left the window while its reply has not, so wide searches would have failed on every joiner for weeks.
A gap now takes the height at which its acknowledgement was offered, and a stand-in is offered at its delivery's height.
Stand-ins were filed by sequence alone, and shown whole. The first test had the same sequence on a channel and on a client, and each search gave both packets. A stand-in now shows only what matches.

**Tests,** on real CometBFT nodes within one process, since Larkspur has no application that replies late: `TestAJoinerHasAcknowledgementsThatWereWrittenAfterTheirDeliveries`,
`TestAnAcknowledgementIsPassedOnThoughTheHandoffCameAfterItsDelivery`, `TestLateAcknowledgementsAreTakenFromTheRPCOfAStockNode`, `TestAPeerCannotChangeThePacketOfALateAcknowledgement` and
`TestASearchThatReachesWhatWasGivenUpFailsUntilThatIsFound`. `TestALateAcknowledgementOfIBCIsProvenByItsDelivery` holds the reading of deliveries to ibc-go, for both versions of IBC.

**What is left.** A delivery by a contract, or from before the window, proves nothing to a joiner. A node that filled its archive from stock servers lacks the deliveries that were then unanswered, and 0.1.0 kept none;
a later joiner then needs a server with that block. Each case is a gap. A result does not say whether a reply was written at once, so a lying peer can show a true late acknowledgement in its delivery's transaction.

## The error stopped Hermes

**How it showed.** The internal test of connectors, January 2027 (connectors/0), ran it. One acknowledgement had left the window uncleared. Hermes, on a joiner, then refunded no later packet of that channel.
A packet in flight at an export did the same. Beside a pruned stock node Hermes carries on, since that answers "none", which is [false](bug-N4-partial-searches.md).

**Fix.** There is a third answer. Hermes passes over a transaction that lacks the event which it asked for. So if state commits to the event, `tx_search` counts one stand-in, with no event and a log that says that the node lacks it.
Hermes next asks `block_search`, which finds nothing, as for any packet in a stand-in. The same holds while a dead server keeps the gap open, which may be for good.

| Design | Why not |
|---|---|
| An empty answer, or a setting for one | It is false, and a setting is no fix |
| Keep acknowledgements until the other chain has cleared them | Nothing here shows when that is. Nor would it help after an export |
| The stand-in for every search that names the packet | Couriers and other nodes' fillers, also those of 0.2.0, go to another endpoint because of the error |
| Know Hermes by its `User-Agent` | A proxy may change it, and one query would have two answers |
| **The stand-in for exactly a sequence, both ports and both channels** | Chosen. It is Hermes's query, and state proves each of its conditions |

**Tests.** `TestARelayersSearchForAnOldAcknowledgementDoesNotFail` failed before. Six assertions in other tests wanted the error for Hermes's query, and now want it for the courier's.

**Cost.** Two queries of state for such a search. The packet itself still needs a node that has its block. By Hermes's source, as many such packets as its `clear_limit` hide the later ones, as beside a stock node.

## Still open

A joiner refuses an acknowledgement whose delivery is before its window, or was a contract's. `TestAJoinerHasAnAcknowledgementWhoseDeliveryHasLeftTheWindow` is marked.

State commits to the reply alone, so two chains that differ only in such a packet can have the same state, and the same window but for hashes of older blocks. Keeping the delivery longer does not help by itself:
its header is proven only by every header after it, and nobody keeps those. A contract may have built the packet from anything, and no hash covers its event.
What is left to try is to have the module commit to each such packet in its own state, which is a change of consensus and would not reach earlier ones. [V120](bug-V120-an-acknowledgement-in-the-wrong-transaction.md) has the lying peer.
