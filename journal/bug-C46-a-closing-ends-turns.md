# C46. A closing that waited ended the honest endpoint's turns

Suspected by an internal review of [C39's fix](bug-C39-a-hidden-commitment.md), which caused it, and then shown in a test.

**How it showed.** An unordered channel's closing was due. One of the sender's two endpoints said that a packet was unsettled, or would not say. The courier then left the *other* after one pass, each time that it was preferred.
A liar that hid the closing in its own turns would so have had nearly all the time, for every route and client of that chain.

**Cause.** An objection had the relayer leave the endpoint that had listed the packets, in case that one had hidden something. And a check that failed, like any failure, had it move on at both ends. Neither can tell who is wrong.

**Fix.** A courier gives each endpoint 30 s in turn anyway, so there a closing that waits now ends no turn. The failure is still reported. The laboratory's relayers take no turns, and do as before.

**Test.** `TestAnEndpointThatHoldsUpAClosingDoesNotEndAnothersTurn` failed before, in both ways.

**Cost.** An acknowledgement that an endpoint hides, and the closing behind it, wait for the end of that endpoint's turn.
