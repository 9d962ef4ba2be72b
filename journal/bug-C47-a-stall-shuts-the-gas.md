# C47. A stall at the handoff shut the gas that is kept for it

Suspected by an internal review of [C30's fix](bug-C30-a-handoff-that-was-made-up.md), which caused it, and then shown in a test.

**How it showed.** L was published, the chain's last block was over two minutes old, and one of its endpoints was down or denied the handoff. Only the everyday quarter of the gas was open.

**Cause.** Without the word of every endpoint, the season goes by a proof. One that L is published counts for two minutes from its header's time, since an arming may be called off and a liar could replay the proof. A stalled chain has no newer header.

**Fix.** A proof under a header that is over a minute old opens that endpoint's part from now, unless some endpoint shows a later block that follows from that header. An honest one refutes a replay so, and a liar cannot refute a stall: its false chain does not follow.

It does not open the whole. While the honest endpoints are away a replay looks just like a stall, and would spend their parts.

**Test.** `TestAStallDoesNotShutTheGasForAHandoffNorAnOldProofOpenIt` failed before, for both kinds of stall. It also shows that a replay opens nothing.

**Cost.** One more query of every endpoint for each such proof. In a long stall, an endpoint that is away or lies keeps its own part shut until blocks come again.
And a liar can open its own part by a replay, even if `clients` are named, for as long as no honest endpoint can show the way from that header and a client has not gone past it.
