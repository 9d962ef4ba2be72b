# G38. The hold showed the guard its key's vote too late, or not at all

**How it showed.** Found by an internal review of [G37](bug-G37-an-override-during-the-hold.md)'s fix, and shown in tests of the hold on real nodes, with a stand-in for the guard. The double vote itself, which takes an override, was not run.

**Cause.** That vote can be the one that ends the hold, and it went to the guard on a goroutine of its own. So consensus could ask for a signature first.
And the guard was shown only the votes that the hold kept, which are a key's first prevote and precommit. An override then named too early a round.

**Fix.** The hold shows the guard every vote at L+1 that its key has signed, and does so before it counts that vote. The goroutine was there for a deadlock that cannot be: the guard never calls on the hold while it has its own lock.

**A panic beside it.** The same review suspected a race. A node's own precommit goes straight to consensus, which could commit L just as another was on its way into the hold. The hold then read the next set's votes by the old set's indices.
If the next set was smaller, that dropped the peer, or ended the process if the vote came from the guard. The hold now keeps nothing once consensus has gone on.

**Tests.** `TestAVoteOfTheNodesOwnKeyEndsNoHoldBeforeTheGuardHasSeenIt`, `TestTheGuardIsShownItsKeysVotesOfLaterRoundsAndNoForgery` and `TestAHoldKeepsNoVoteOnceConsensusHasGoneOnToASmallerSet` all failed before.

**Cost.** While a slow signer keeps the guard busy, such a vote holds up the others, as a signature that consensus asks for does.
