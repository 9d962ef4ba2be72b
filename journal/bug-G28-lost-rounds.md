# G28. A quorum that lost its consensus logs in a later round stalled for good

Found by an internal tester of the node's core, by reading. Four processes were then killed in round 12 and their logs deleted, and three that came back made no block in 60 s.
Each began again in the first round, where its key may not sign. Each cast its own last votes, but CometBFT sends a peer only the votes of that peer's round, so none saw a quorum.

Before its first vote in a later round, a validator now saves the quorum of votes that began it, in `config/prevoted`. At a start it casts them all, so consensus goes through the same rounds, and can bring a peer through them.
No message is new. To send the keys' last votes to peers would not do: keys that stopped at different steps make no quorum in any round.

`TestAQuorumThatLosesItsLogsInALaterRoundFindsThatAgain` failed before, and passes. The processes resume in about 10 s, standard or fast.

**Cost.** One small synced file for each round after the first.
