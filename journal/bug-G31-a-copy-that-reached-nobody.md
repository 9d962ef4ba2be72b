# G31. If L was decided after round 0, its copy on disk reached nobody

Found by an internal tester of the core, with kills alone. L's first proposer had left, so L was decided in round 1. Two new validators of four saved it and signed receipts. The old set committed it, and went for good with one of the two.
The other came back, with the remaining two. That is a quorum with L on a sound disk, and it stalled for good, against [K6](bug-K6-one-new-validator.md)'s whole purpose.

**Cause.** A holder sent a round's precommits only to peers that had reached that round, and left it to CometBFT's gossip to bring them there. That takes the earlier rounds' votes. They were only in the consensus log,
which a node that does not vote flushes every 2 s.

**Fix.** A quorum goes to every peer at that height, whatever its round. Following it from the file to a commit in round 0 showed four more ways to lose it.

| How it was lost | What is done |
|---|---|
| A hold lets one validator open only four far rounds, and the file had the block's votes from every round. The quorum's could be the ones left out | The file has one round's quorum alone |
| A peer's hold may drop a vote for the same reason, and it was sent only once | A peer in an earlier round is sent the quorum every second |
| Consensus takes only two far rounds from one peer. It dropped a vote of a third, which the hold took for counted | The hold ends by giving consensus every vote that it has not counted, from a source for each round |
| A peer with receipts and no block could end the hold while the node replayed its log, and the file was then ignored | The copy goes to consensus all the same |

**Tests.** `TestOneCopyOfTheLastBlockIsEnoughInWhicheverRoundItWasDecided` (rounds 1, 2 and 40), `TestAPeerInAnEarlierRoundIsSentAQuorumAgainAndNothingLess`, `TestAVoteThatConsensusHadNoRoomForIsCountedWhenTheHoldEnds`
and `TestACopyIsCommittedThoughReceiptsEndedTheHoldBeforeItWasRead` failed before, and pass. So does the tester's case, on real processes.

**Cost.** While a hold lasts, a quorum of votes each second to each peer in an earlier round. No message or format is new.
