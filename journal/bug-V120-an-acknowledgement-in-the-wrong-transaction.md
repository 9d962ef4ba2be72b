# V120. A lying peer placed a true acknowledgement in the wrong transaction (open in part)

**Found** by the review of [N1](bug-N1-late-acknowledgements.md)'s fix. A joiner showed a late acknowledgement in the transaction that had delivered its packet.

**Cause.** No result says whether a delivery wrote its reply at once, and the archive believed the first peer that said so, even against another's word.

**Fix.** If any source says that a transaction left a reply unwritten, every acknowledgement that is given in it goes into a stand-in, whichever word came first. A joiner asks three peers for those deliveries.

**Test.** `TestOnePeerCannotPlaceALateAcknowledgementInItsDelivery` failed before.

**Cost.** The prompt acknowledgements of such a transaction lose their place too, and a liar can bring that about for any. Relayers use stand-ins as usual, but a search with a lower upper bound fails.

**Still open** if no source contradicts the liar: `TestPeersThatAllLieCannotPlaceALateAcknowledgementInItsDelivery` is marked. Nothing signed tells that lie from a prompt reply.
The only whole cure is a stand-in for every fetched acknowledgement, which would fail every search by height for one, on every honest joiner.
