# C81. No packet was rescued through an endpoint that trailed a busy client

Read as a lead by the internal test of connectors, January 2027, and shown beside Hermes by that of clients, 9 January (clients5/3).

**How it showed.** Another relayer kept updating the client, and missed a packet. The courier's endpoint was 30 blocks behind. The packet had not moved after two minutes.

**Cause.** A pass failed if the endpoint's tip was below the client, and the next pass read the client anew. The check before an ordered channel is closed did the same, which the first mend missed.

**Fix.** If the endpoint trails by 10 s at most, the pass waits until it has that header, for up to twice as long. Proofs are good against any header that the client holds.

**Test.** `TestAPacketIsRescuedThroughAnEndpointThatTrailsABusyClient` failed before.

**Cost.** An endpoint that has only just stopped can hold one pass up for 20 s. If all trail by more than 10 s, nothing is carried, and the courier shows `unreachable`.
