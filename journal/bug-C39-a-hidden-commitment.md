# C39. An endpoint that hid a commitment had a channel closed over an acknowledgement

Found by an internal tester of links. Packet 1 of an ordered channel was acknowledged, and packet 2 expired. One of two endpoints left packet 1 out of the sender's commitments.
The courier sent the timeout, which closed the channel, and the acknowledgement could never land. Confirming a channel's closing had the same hole, whether it was ordered or not.

**Cause.** [C14](bug-C14-an-unwritten-acknowledgement.md) proves that an acknowledgement is absent. But that no other was owed was on the word of one endpoint of the sending chain.

**Fix.** A message that closes a channel is checked first (`closing.go`). For an ordered channel, the sender's next sequence to be acknowledged is proven, under a header that the other chain's client would take.
If there is no such header, every endpoint must show the same. An unordered channel has no such count, so every endpoint must list nothing that is left unsettled.

**Test.** `TestAnEndpointThatHidesACommitmentCannotHaveTheChannelClosedOverIt` failed before, in all three ways.

**Cost.** A few more queries for each closing, and for each batch of an ordered channel's refunds, which may wait a block for an acknowledgement to be provable. An unordered channel's closing is not confirmed while one of the sender's endpoints is away or objects,
or one of its packets cannot be settled; its refunds go ahead. An ordered channel's refunds wait for such an endpoint only if no header can be verified. As in [C28](bug-C28-a-liar-on-each-chain.md), a liar on each chain can forge the proof. Any relayer may send such a timeout anyway.
