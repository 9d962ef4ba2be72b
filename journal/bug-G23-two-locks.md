# G23. Two keys that were locked on different blocks stalled a quorum

One validator of four locks on a block in the first round, and another on a second block in the next. Only the second saw the quorum that would release the first. It is wiped, and a third, whose prevote it alone had, is away.
Each key then prevoted for its own block, and the quorum needed both. Neither lock can safely be given up.

- **The prevotes are kept.** Before a key precommits a block after the first round, that quorum's prevotes are synced to `config/prevoted`. A later life gives them to consensus, which verifies them.
- **They are passed on.** CometBFT sends an earlier round's prevotes only with a proposal, and a key that forgot makes none. So when rounds go by with no block, every node sends its peers the last quorum, once a round, in CometBFT's own messages.
- **The later quorum's block is proposed,** also by a validator that saw an earlier quorum in time and this one late.

No lock is released but by a quorum, as before. `TestTwoKeysLockedOnDifferentBlocksDoNotStallAQuorum` failed before, and passes. `TestTheBlockOfTheLaterQuorumIsProposed` shows the last part.

At first the stall took about 40 s to end in half of the runs: 15 s of listening, and then a round of 8 s or more each for the absent proposer and for the wiped one, which could not propose.
A key now may, if `last_signatures.json` has its last signature, since that shows its proposals too (`TestANodeThatForgotProposesIfItsBackupHasItsLastSignature`).
So a proposal that cannot be put in that file is withheld, as a precommit is (`TestAProposalIsWithheldWhileAStaleBackupRemains`).
The stall then ended after 19 s in each of 24 runs, on two crowded cores.

**Cost.** One more synced file for each lock after the first round, and one quorum of votes to each peer in each round of such a stall. A stock node takes those votes, and does not pass them on.
