# G49. A validator that comes back beside its spare does not always fall silent in time

**Open only where [no node can do better](no-standby-with-a-local-key.md#what-is-left-of-g49),** and not to be narrowed further. That entry closed the cases that needed no stall, and those of 0.2.0's standbys. What follows is the history up to 0.3.0.

Found by an internal tester.

**How it showed.** One of four validators was paused, or cut off, and a spare was given its key. When the first came back it signed at every height that it had missed, and then in step with the spare. The key was tombstoned within nine blocks.

**Cause.** The guard heeded only a signature later than its own last, and only once a tick. By then it had signed there too.

**Fix.** It is in `duplicate.go`.

- The guard looks for its key's votes in consensus before each vote.
- It compares its last signatures with the votes and commits that it sees. A second one at the same position, verified and with other sign bytes, has it withhold for five heights or until a block is 6 s late. Each counts once, so a replay does nothing.
  The node does not count as having forgotten: both nodes may see such a vote, and a key with a third of the power would then stall the chain.
- A node that falls silent gives its peers a second to answer. One that is catching up would otherwise pass two heights, and be sure again, before it had asked.

**What failed on the way.** With only that, the test on a network still failed in 3 runs of 13. The silent node decided one block before the spare's votes for it arrived, and took the spare to have stopped.
And a roll call takes 3 s, so a longer pause between blocks cleared it at any height, even after a restart: with 5 s between blocks, a node that was killed and restarted beside its spare was tombstoned too. So a vote that was signed since the node's start now holds it back for four heights, but never at a height that is late. Whatever stall ended before still ends.

**Tests.** `TestAValidatorThatHungFallsSilentBesideTheSpareThatHasItsKey`, and those in `twin_test.go`. All failed before, but for `TestOnlyASecondSignatureIsTakenForATwins`, which is of what must not silence a node.

**Cost.** A standby that is running takes over three blocks later, or once a block is late. Two nodes whose shared signer dates the same vote twice may both miss five blocks.

**A second attempt.** An internal tester cut off three small validators, gave their keys to spares, and healed the links just after the spares' first precommit. In 2 runs of 10 there was evidence of two precommits at a live height.
The returning node had signed where its spare had, and compared only at the next tick. It now compares, and steps aside, before each vote. It looks in the proposed block's last commit too, since consensus refuses a twin's vote where it holds the node's own.
`TestANodeStepsAsideBeforeItsNextVote` failed before. `TestANodeWithNoTwinVotesWhateverIsProposed` is of what must not silence a node. It costs the encoding of a few votes before each vote, and a check of a signature only where one differs.
**It did not close the hole.** The same case, on standard nodes, then had a key tombstoned in 2 runs of 14, against 2 of 8 before: too few to show any gain. Both were again precommits at the height after the spares' first. They were not traced, so it is only inferred that no vote of the twin had arrived.

**What remained after that.**

- A node may sign, at a decided height or a live one, before its twin's vote reaches it. No fix is possible: all that it sees is what it would see with no twin, when it must vote.
- A late block can clear a silent node while its twin still runs: 2 of 6 stalls of 5 s did, with no evidence. A twin that waits looks like one that has stopped, and the chain may need the key. This is unchanged.
- Both nodes may step aside, and may then begin again at one height. The first was seen, and the second is read from the code. No rule to break the tie was tried.

**Fixed on a moving chain by [leases](leases.md).** "No fix is possible" took the chain's rules as given. A node cannot know of a vote that has not reached it, but it does know of every block before the one that it votes on.
That entry has the limit that is left, and its proof.

## The waivers are gone

The internal test of signing, January 2027, showed what [the lease](leases.md) had left on real processes, as signing/G49. A holder was cut off for 9 s while the chain needed its key. The standby signed, and the key was tombstoned. [G53](bug-G53-a-standby-with-a-shorter-timer.md) and [G54](bug-G54-a-standby-voted-ahead.md) needed no cut.

**Cause.** Five places waived the lease, and four of them on a timer or a silence. The proof that a dead holder looks like a silent one was right, and the guard chose to sign.

**Fix.** It now chooses to wait. Every request to the signer passes `policy.rule`, and there is no waiver to store: while the lease is another home's, no vote or proposal is signed, unless the signer is shared or the operator has overridden.

| Question | Choice | What else was weighed |
|---|---|---|
| Is the signer shared? | It must say so. Asked for a proposal in a round in which only the holder has voted, it refuses with `step regression`. | Any remote signer: the model then signs twice. Any refusal: a failing signer refuses too, and another standby's warrant gives a `round regression`. The connection's key: signers may make a new one each time. A setting: it would be copied with the rest. |
| Is a moved home the holder? | Yes, if it has the p2p key, and the lock file and sign state of a clean stop. The next start takes that mark back, and a signature that the home lacks voids it. | Any copy with the same p2p key: one of a running node would then sign beside it. |
| Is a claim by an earlier process a rival's? | The lock file lists the home's own claims, and is written before one is sent. | Going by the home's half of the name: a clone has that too. Doing nothing: a node that restarted twice would stand by for itself, and the waiver used to hide that. |
| A container lays out `node_key.json` anew | The same key, beside a lock file that is no copy, is the same home. | |

A clone that sees its key vote after its own start also stands by.

**Tests.** `TestAStandbySignsNothingInAStallUntilItIsOverridden` records every vote of both homes, on real processes. `TestNoWaitLetsAStandbySign`, `TestAStandbySignsInAStallOnlyIfItsSignerHasTheHoldersVotes`, `TestAHomeThatMovedIsTheHolderOnlyIfItCameWholeFromACleanStop` and [the model](signing-model.md) fail without the rule.
`TestAHomeThatMovesAfterACleanStopEndsAStall` is of what must still work. The test that asserted the waiver now covers only the holder's own home.

**Cost.** A failover on a moving chain is as quick as before. These stalls now need an operator:

- The chain needs the key, its holder is gone, and the standby has a local key or its own signer. So a validator with a third of the power never fails over by itself unless it shares a signer.
- The same for a validator that has lost its whole home, was copied after a crash, or has changed its p2p key.
- The signer is shared, but does not refuse in CometBFT's words, or no peer has a vote by the holder. Only CometBFT's signer was tried.

Each start, each claim and each clean stop writes the lock file once more.

**What is left.** Two nodes still sign beside each other if the key has no lease yet, or if both pass for the holder's home and cannot hear each other in a stall. That takes the same p2p key, and a clone of the disk or a copy made at a clean stop whose original is started too.
To the copy, that is the same as a move.

**A hole in that.** The internal test of these fixes, 9 January, seeded a standby's own signer with the holder's sign state (signing2/1). It passed for shared, and a later cut had the key tombstoned. The evidence now lapses once the holder has voted at a later height. `TestASignerWithACopyOfTheHoldersSignStateIsNotSharedOnceTheHolderVotesAgain` shows it. A copy that is made in the same stall still passes.

## Twins with the same right

What was left had stood only as a limit. Reading it again gave two cases that needed no cut at all.

- **A key that gets its seat without heartbeats,** as by `create-validator`, had no lease, and each of its nodes was sure of its past. All voted at its first height. `policy.rule` now has it claim a lease first, as after a start. `TestAKeyThatIsSeatedWithNoLeaseClaimsOneFirst` failed before.
- **Two nodes that started together in a stall,** with no lease or as clones, heard each other, but heeded only a node that was already cleared. Both were cleared in the same second. A node now knows its own calls by their times, and waits while it hears another with as good a right.
  `TestTwinsThatHearEachOtherWaitUntilOneIsStopped` and the kind `twins` of [the model](signing-model.md) failed before.

**Cost.** Such a new validator misses about three blocks, or delays one by a quorum probe if the chain needs it. Twins that the chain needs wait until one is stopped. To let one win was weighed: the loser would sign after the next cut of 3 s, and no operator would have been told.

**Open,** with three marked tests in `twins_test.go`. In each, a node sees just what it sees in a run in which it must sign.

| Both sign | The run that looks the same |
|---|---|
| Twins with no lease that cannot hear each other | A validator at a chain's first height, which no block precedes |
| A holder and its clone, likewise | The holder restarts in a stall |
| A standby whose own signer has a sign state that was copied in this stall | A standby that is started in the stall on the holder's signer. To ask for a vote that the holder made after the standby's start [shuts that one out](#a-vote-from-after-the-standbys-start). |

**An unmodified twin,** or one of 0.1.0, reads no lease, and votes as soon as it has the proposal. Until its first vote arrives, the holder sees what it would with no twin, when it must vote. No change to this node can stop either.
`TestAHolderAndAnUnmodifiedNodeWithItsKeyDoNotBothVote` is marked.

What is left of [G97](bug-G97-a-standby-inherits-the-lease.md) is such a pair too.

## A handoff with no lease

Twins whose claims had been left out of every block both voted at a handoff, though they could hear each other. A key whose heartbeats were awaited, and any key of a new set, was exempt from claiming first.

**Fix.** Both exemptions are gone. Any key that gets a seat before its first lease waits for one, or for the quorum probe if the chain needs it.
[A review](internal-review-27.md) had proposed to count a key as ready only once it has a lease. That was not built: a key that is not ready gets its seat too, so its twins would still vote, and every plan's first heartbeats would come later.

**Tests.** `TestTwoHomesOfAKeyWithNoLeaseDoNotBothVoteAtAHandoff` is no longer marked. `TestAHandoffWhoseClaimsReachNoBlockGoesOnAndNoKeySignsTwice` runs [the model](signing-model.md) with no lease for any key. Of 150 seeds, a key signed twice in 44 before, and now in none, and the chain went on in all.
Two tests had asserted the exemptions. One now has the lease arrive before the seat, and the other requires that a new set which needs the key goes on.

**What failed on the way.** That test first stopped a fixed one of the twins, and stalled. Twins that hear each other do not always both wait: peers keep one call for each key, so one twin's may hide all of the other's. The first is then cleared, and the second, which hears it, stands by.

**Cost.** None for a key that has its lease by L. Any other misses about three blocks, or 20 if no block takes its claim. If the chain needs it, L+1 is late by a quorum probe: about 1 to 5 s, or up to 15 s behind unmodified nodes.
In one rehearsal of four validators, with a build that sent no claims, the audit passed, and L+1 took 2.1 s in place of 0.5 s.

**Open.** Behind unmodified nodes, one twin may prevote ahead while it holds L, and L give the key's first lease to the other. To refuse that prevote would leave a set with no leases no way to end the hold.
`TestAKeyWhoseFirstLeaseComesInTheOldSetsLastBlockDoesNotContradictAVoteAhead` is marked.

## A vote from after the standby's start

**Built, and taken out.** The same review proposed this against a copied sign state. The standby asked its signer only about a vote that was dated after its own start.
The chain then stalled in 10 of the model's 14 runs of the kinds `votes` and `unheard`. In those a needed validator loses its machine in a stall, and a new one on the same signer must take over with no operator. Its holder never votes again.
Nor would it close the case: a signer can be given a copy while its standby runs.

**Twins that hear each other on a moving chain.** The internal test of these fixes, 9 January, put two homes of a key with no lease behind a sentry that passes on no transactions (fixes8/2; its control was not run).
Both began to vote about 24 blocks after L in six runs, and in two they precommitted differently. `leaveDoubt` lets such a key go after 20 blocks, and only the way out of a stall heeds a twin.
Not built: refusing that while a twin is heard. A twin's call counts only at the hearer's own height, so on a moving chain that would not be sure. `TestTwinsThatHearEachOtherDoNotBothVoteThoughNoBlockTakesTheirClaims` is marked.
