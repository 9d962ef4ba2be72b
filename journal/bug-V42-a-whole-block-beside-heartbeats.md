# V42. While heartbeats came, one transaction that wanted a whole block stopped all others on standard nodes

Found by an internal tester of the mempools, and at the same time by an internal review of [V40](bug-V40-no-room-beside-the-votes.md).

**How it showed.** A chain had a `max_gas` of 10 million, and a plan whose gate was still shut. Eight of the new validators sent heartbeats, so every block had some. A payment asked for all of a block's gas.
For the 65 s that the run lasted, neither it nor any later transaction was saved. It paid no fee. One that needs all of a block's bytes does the same.

**Cause.** Heartbeats take their room first, and the mempool's transactions are cut off at the first that does not fit the rest. That was the very first.

**Fix.** At an even height, if the proposal has nothing of the mempool's beside the heartbeats, the application is asked again without them. That proposal stands if it has something.
To go by the height was a mistake, which [V43](bug-V43-turns-by-height.md) mends.
The fast node has had such a turn since [F5](bug-F5-no-block-takes-it.md).

**Test.** `TestHeartbeatsTakeTurnsWithATransactionThatNeedsAWholeBlock` failed before. The case itself now passes.

**Cost.** Whoever pays for a whole block can have every other one, and heartbeats then wait a block. `PrepareProposal` may be called twice for one proposal, as it is for two rounds.

**Limits.** An application that takes room of its own in every block must refuse what cannot fit beside that, as on any chain.
