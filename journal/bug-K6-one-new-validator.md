# K6. L was committed once a single new validator had it

If that one was then destroyed with the old set, clients had been told of a block that was lost. It was mended in three steps.

## The old set waits for a third

The hold ends on receipts, or votes at L+1, from a third of the next set's power, so every quorum of that set has L in it. `TestNoOldNodeCommitsTheLastBlockBeforeAThirdOfTheNextSetHasIt` shows it.

That needed three more things. Every node passes on all the receipts. Holders [pass on the block](bug-G11-receipt-without-block.md). And they pass on the votes at L+1, and keep them for their own consensus, since behind a stock node each sentry
would otherwise hear of its own validator alone (`TestNextValidatorsBehindTheirSentriesGetPastTheLastBlockAcrossAStockNode`). It brought [a stall of its own](bug-G20-held-sentries.md), which is mended.

## So do the new validators

A new validator's own node still committed L at once. Now it holds like any other, unless it has a third of the power by itself. `TestNoNextValidatorCommitsTheLastBlockAlone` failed before, and passes.

| What stood in the way | What is done | Test |
|---|---|---|
| A receipt says that L is on disk, and the block store takes only what is committed | The block and its quorum go to `data/last_block.bin`, and a node that restarts takes them up again | `TestTheLastBlockOutlivesTheOldSetOnTheDiskOfAValidatorThatHoldsIt` |
| No receipt crosses a stock node, and a holder's consensus cannot vote at L+1 | After 2 s the guard signs a prevote for nothing at L+1, round 0. That needs no state, and stock nodes pass it on | `TestNextValidatorsWaitForEachOtherAcrossAStockNode`, `TestANextValidatorAloneBehindAStockNodeDoesNotCommitTheLastBlock` |
| After a start the guard stays in doubt while the node holds, so a remote signer could grant no key for the receipt | Receipts are signed under the warrant, which is on disk. If there is none, one is asked for in spite of the doubt | The first test, with remote signers |
| For the same reason a validator that has just started cannot sign that prevote: it may have signed another in an earlier life | It committed L, but only if the guard could have no roll call either, because a stock peer that it or its sentry chose is at L+1 | `TestANewSetThatStartsAtTheLastBlockVotesThoughAStockNodeJoinsItsSentries` |

The first three tests are new, and each failed without its part. In that last case L is on the stock node too, which has told its own clients, and which nothing of ours can make wait. Without the stock node, a validator that has just started holds like the rest.

That case stayed open [at first](internal-review-16.md#the-last-block-and-the-clocks-k6-k14-v10-to-v12). See below.

**What failed on the way.** The last test stalled for good. A sentry tells of its stock peer only those who ask, and a key outside the set stopped asking after 5 s. One of the next set now goes on.

**Not chosen.** To commit L and keep it from clients takes a wait in every route, event and service. To leave L empty adds a block to every handoff's wait, and a header that was served could still be lost.

**Cost.** New validators commit L one exchange of receipts later, and write it twice. A stall for lack of the new set begins before L when over two-thirds are away, and the audit excuses that.
Where stock nodes part the new validators, L+1 comes 2 s and one round later. A stolen p2p key can sign a remote signer's receipt, as it can its calls.

## And so does one that has just started

It committed L only to reach L+1, listen there for 5 s for a vote of its own key, and then sign. It can listen as well without committing, since a holder already asks its peers for the votes of L+1.
So the guard now makes the same argument one height ahead, and then allows the prevote for nothing, and no other signature. The exception is gone.

| What the node would have known at L+1 | In its place |
|---|---|
| That its neighbours are there, and send it their votes | A neighbour counts only once the hold has asked it. A sentry tells of its stock peer only once it has asked that |
| Its key's votes, in consensus | The hold has them, and then asks for no signature |
| Its key's proposal | A holder is sent none, so the first round's proposer does not vote ahead in doubt. It has under a third, and so the rest of any quorum has over a third |

A key that has voted ahead and restarted sends that vote again. One that is known to have signed later than that had committed L before, and commits it again. One that has forgotten stays silent, as it would at L+1.
If the others are under a third, the chain needed an override before too. That can now be given while the node holds L, though its key is not in L's set.

`TestANextValidatorThatHasJustStartedBehindAStockNodeDoesNotCommitTheLastBlock` has lost its mark. `TestANewSetThatStartsAtTheLastBlockVotesThoughAStockNodeJoinsItsSentries` passes unchanged.
`TestAKeyInDoubtVotesAheadOnlyAfterListeningAsItWouldAtThatHeight` has the conditions, and `TestANextValidatorThatHasLostItsMachineBehindAStockNodeDoesNotVoteAheadAgain` signs twice if the hold ignores what it has seen.
`TestNextValidatorsBehindTheirSentriesGetPastTheLastBlockAcrossAStockNode` waited for each validator to commit L alone, which was the bug. Its validators now vote ahead, and it ends with the same check.

**What failed on the way.** A node that had yet to hear a precommit for L dropped a vote at L+1, which its sentry sends only once (`TestAVoteAtTheNextHeightIsKeptThoughItIsTheFirstThatTheNodeHears`).

**Cost.** A new set that starts at L, and is parted by stock nodes, listens twice and loses a round. An override that is given during the hold also frees a key of both sets to vote at L. A stock node still commits L without waiting.
