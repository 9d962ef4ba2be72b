# C31. Packets on a half-open channel were never refunded

Found by an internal tester of clients and connectors, by reading.

**How it showed.** The end that begins a handshake may send once it is `OPEN`, while the other is still `TRYOPEN`. If the relayer went away just then, such packets expired, and a courier left their coins in escrow.

**Cause.** A channel was watched only if both ends had finished the handshake.

**Fix.** It is enough that the end which takes the messages has. The other has sent and received nothing, so only timeouts come of it.

**Test.** `TestAPacketIsRefundedThoughTheHandshakeWasNeverConfirmed` failed before.

**Cost.** Such a channel costs a watcher's queries in one direction. A courier still confirms no handshake but the provider's, so each packet waits for its own deadline, or for someone who does.
