# The twentieth internal review: the signing guard and the tip

The reviewer wrote none of the code. The subjects were [leases](leases.md), [proven heights](bug-K7-restored-whole.md), [the vouched height](vouched-height.md) and [distances](bug-N3-distances.md). Most of the work was reading.

## What broke

**A client that kept asking for the next height got its state before any quorum had signed for it.** The gate held a query only if the tip had heard of the block's commit, and the application has the state a moment earlier.
That moment is easy to hit. Behind a stock validator, eight gRPC clients that polled got through within 3 s, on both kinds of node. The author's tests asked only after the commit.
The gate now holds from the start of a block's execution. So a query that names the block in execution waits for it, where it was refused.
Test: `TestAClientThatKeepsAskingForTheNextHeightIsNotAnsweredBeforeThatIsVouchedFor`, on real processes. It failed before.

**A standby signed in a stall beside a holder that was running and connected.** Peers keep only the latest call of each key, and both processes call once a second. A standby whose clock was 2 s ahead hid the holder's word with its own.
It was cleared after 3 s in all 20 cases with that clock: ten phases of the calls, as a clone and as another home. With true clocks it never was. The holder now calls again at once when it hears a call that hides its own.
Test: `TestAStandbysOwnCallsDoNotHideTheHolders`, with two guards two sentries apart and no network. It failed before.

## What held in a run

A whole set that restarts twice in one stall, while a fifth node keeps the dead lives' claims, resumes, and each key signs again: `TestASetThatRestartsTwiceInOneStallResumesAndEachKeySignsAgain`.
A validator whose earlier claim lands takes that for a loss, and waits 16 blocks unless the chain needs it.

## What held only by reading

- The module's side reads only the block's context. A claim signs the chain, the holder and a height, under another text than a grant's. A stranger can only deliver a true claim late, by up to 32 blocks and if no other has landed.
- A key has one entry in the state, and one claim in the mempool or in eight blocks. Entries are never removed, so there is one for each key that was ever seated or awaited, and claimed.
- An idle chain, the upgrade, the handoff and stock sentries each leave a needed key a way to sign without a block. None was run for this review.
- A mere claim of height never reaches the guard. A false proof takes a third of a set, and is dropped once the node has seen that set leave.
- An outcome's signature names the chain, height and both hashes, and counts only towards the node's own outcome. Subscriptions, lookups, searches, broadcasts and the shared replies stop at the vouched height.

A wrong guess: a joiner that has lost its lease seemed to wait for ever on the winner's last heartbeat. But the module removes a heartbeat when it expires.

## The proofs

Each argument is accepted. Four of the limits were stated more narrowly than they are, and [trust.md](../docs/trust.md#limits-of-the-fault-model) now has them as follows. None of these wider cases was run.

| Limit | Verdict |
|---|---|
| K7 | The two histories cannot be told apart. But the quorum at the old height may include validators that had only stopped there, so just over a third restored is enough. One validator behind stock sentries needs no quorum, which is what is left of N6. |
| G49 | The proof covers a key that the chain needs, with a holder that is paused or cut off. The code also signs once any block is 15 s late, and when a running holder is not heard. That is so behind stock sentries, and when a standby with a signer of its own has the later warrant. The proof does not cover those: they are choices in favour of ending a stall. |
| G18 | Accepted as stated. Its fix has been tested only with no network. |
| V11 | The bound and the impossibility hold. But one server with a true clock is no cure: the node finds a hidden delay only if all of its servers answer with a later time. |
| V15 | Accepted. It was missing from trust.md. |

Three more limits were unlisted or too narrow. A commit whose block nobody will give holds restarted validators back until an override. An outcome's signature leaves out the updates of validators and of parameters, which the next header does cover.
And a guard names its key to every peer while it is in doubt, as a standby always is, so N3's fix does not hide a validator from a stranger that is its peer then.

## The tests that were replaced

- K7's and G18's marked tests asked for what the proofs rule out. Their successors assert both sides of each edge, and are accepted.
- G49's marked test now has the twin take the lease first, so it no longer covers a stock twin. That is in the limit. The test on real processes is stricter than the old one.
- V11's is weaker by design. It checks the bound both ways, and is accepted.
- Three tests now ask at the vouched height, and not at the last commit's. That follows the promise, which is itself narrower: a last block that no quorum has signed for is refused.
