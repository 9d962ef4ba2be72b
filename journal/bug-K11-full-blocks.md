# K11. Full blocks left no room for heartbeats

**How it showed.** An application that fills its blocks whatever room it is given never changed hands.

**Cause.** The wiring cut the heartbeats, and never the application's part, for fear that its `ProcessProposal` would reject what was left.

**Fix.** The last of the users' transactions make room, as any proposer may leave them out. What wants no gas is the application's own, and stays. Once a proposal has been rejected at a height, the application keeps all that it took, so this cannot stall a chain.

**Tests.** `TestAnApplicationThatAlwaysFillsItsBlocksLeavesRoomForHeartbeats`. One case of `TestHeartbeatsTakeThePlaceOfAFullBlocksLastTransactions` asserted the bug, and was changed. The heedless cases of its neighbour now hold after a rejection.

**Cost.** An application that also rejects any block with a transaction left out loses a round in each full block of a plan, and still does not change hands.

Trying the cut block on the application's `ProcessProposal` first cannot work: the SDK's own needs a state that exists only during that call.
