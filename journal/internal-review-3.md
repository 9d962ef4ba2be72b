# The third internal review

Of what changed between 63e4570 and c148730. This review was internal, by a reviewer who had not written the code.

## Method

The recorder and checker of [the second review](internal-review-2.md), read through first. One hole was closed: in a run with named liars, the checker
skipped its test for lost payments. It counts refusals and empty searches by event without failing on them, so those were read by hand. It does not judge
a payment accepted in a run's last 20 s, nor what the audit judges: that the handoff happened. Each run was made once for each build, on a busy machine.

The promises are that review's, and these:

| Promise | From | Checked by |
|---|---|---|
| From arming, an accepted payment outlives the old set; a new validator logs it | throughput.md | Wallets that do not resend, in the first three new scenarios |
| Nobody waits for the new set before arming or after a cancellation | throughput.md | "Cancelled": no such error, and no wait over 1.1 s |
| A flood holds up only itself | README | "Flood", and a trial of the proposer with a gas limit |
| In a stall, a search is empty only if a third of the power waits too | node.md | Searches for saved payments, on every node |
| Old validators that die as they commit L cost only time | The design | Three handoffs at which they are killed |
| A kill during an upgrade, or a full disk, loses nothing | adopting.md, node.md | Reading, and running the project's own tests. Not under load. |

## Runs

| Scenario | At 3005325 | Again, after findings 9 to 13 |
|---|---|---|
| Cut, then killed | Kept | **One empty search**, 2.7 s after the save (12) |
| Mending among liars; fast list | Kept | Kept |
| Round trip | Kept | **Stalled for good** (15) |
| Stall and crash; flood | Kept | Kept |
| New: the new set dead for 20 s from just before L | Kept, with 430 errors (14) | The same |
| New: a stall at L, a shared key; the old set dies, then the rest of the new crashes | Kept | Kept |
| New: two of seven old nodes cut off before arming; the old set killed at L | **34 accepted and lost**, 46 false refusals (13) | **26 lost**, none falsely refused |
| New: cancelled; "cut, then killed" without churn, which had moved its faults to other nodes | Kept | |
| New: two of the above with 1 s blocks, so that joiners may skip block sync | | Kept |

No run showed a fork, an honest double vote, a wrong balance, a false proof or an accepted forgery.

## Findings

9. **A flood by gas held everyone up**: one account's 200 small transactions, for 200 blocks. Mended: gas now counts as weight.
10. **A new validator did not log a payment that it had asked for**, though its word made that one safe. Mended.
11. **`hermes clear packets` could have crossed a handoff**, for a Hermes that started just before L. Mended.
12. **A node that is cut off trusts its last block for 3 s and two intervals**, and its searches may be empty meanwhile. The documents now say so.
    The checker allows 2 s, and was left as it was. A later run failed on it, at 2.6 s. So a search that finds nothing now waits, from a second after a block was due, for the block or for word of a stall.
13. **Two nodes cut off together before arming went on answering**, first yes and then "wrong sequence". They now stop after those seconds.
    What they take until then is still lost if they never return, and the audit does not see it. That was a stated limit, and has since been [mended](a-third-holds-it.md).
14. **While the new set cannot be reached, broadcasts get errors**, which the report does not count as refusals. All were saved later. The README says so.
15. **The old set, killed as it committed L, took L's precommits with it.** Two of its nodes had committed. Every survivor had the block, none had
    a quorum for it, and the chain could not go on. Gossip's timers seem to leave some tens of milliseconds in which that can happen. Since [mended](the-last-block.md).

## Are the tests as strict as at 63e4570?

| Change | As strict? |
|---|---|
| Absence beside an empty value | Yes. The leaf's hash is the same, and IAVL's shape is still checked. 224,424 forgeries on 60 random trees were all refused, and 1,409 true absences accepted. |
| `hermes clear packets` | Yes, after 11. Hermes's source and the failed run's log bear out the diagnosis. It can rescue only a channel that was in that trap as Hermes started. |
| Votes for 1.10 | Stricter: every node's own log is read, and a validator that is unheard fails. Above 64 nodes it rests on those logs, commits and evidence alone. |
| The drain ends at the last entry of the record that showed it settled | Yes. That is earlier by one reading, and safety checks still cover all that follows. |
| A machine with a load client, gateway or observer may be silent for 60 s, where it was 15 | **Looser**, on several machines only. The loss is still reported as a fault, and waits still count. |
| Machines that never start are left out | Yes: the same scenario is laid out on the rest. |
| The browser test | Stricter: the same assertions in a fixed order, and a new case. |
| `TestWhatANodeAcceptedOutlivesItAndItsPeerTogether`, with two validators | Yes. With the log ignored, it timed out six times in six. |
| Other tests | New, or only their helpers changed. |

Not checked: a peer that lies in the pool or about a stall (the rehearsal's liars do neither), a cancellation after arming, many machines, and the full rate.

## Checked again, at ce61171

By another reviewer, who also wrote none of it: the same recorder and checker, and all thirteen scenarios once each, on a busy machine.
The audit passed all thirteen, and the checker twelve, the round trip among them. In the run of finding 13, **23 accepted payments were lost**, and
four of one busy account's waited just over 60 s (44 and 45 did in the runs above). That wallet resends only after 20 s, and each loss blocks what follows.

No process crashed. Three logs say `MConnection panicked`: that is how CometBFT drops a peer whose block comes when no request to it is open.
Each was a joiner in block sync, which reconnected at once. Older builds did it too. Reading the two last fixes showed no deadlock and no wrong answer.

**On 13.** It breaks 4.2's "nothing accepted vanishes with the old set's queues", and no stated ambiguity excuses it: there was a connected quorum.
It could be prevented without waiting for a block, by saying yes only once over a third of the power holds the payment, at the cost of more messages and a slower yes.
So it is a chosen limit. Nothing saved is lost, and a wallet that resends promptly sees only a delay.

16. **The mending of 15 also delays the rehearsal's own sight of L.** `handoff` now comes once a new validator has L, or 3 s late, so a kill at `handoff` cannot fall in the
    window of 15, and the round trip's pass does not show that window closed. It is not: what was mended is that clients were told. With the old set cut off for 6 s
    rather than the test's 1.5, it spoke, was killed, and the chain stalled for good. The reported gap from L to L+1 is short by the same delay:
    1.16 s in a run where it was 3.1. Payments' waits are not affected.
17. **A query can slip past the wait.** L can be queried a moment before the node notes it as committed. Of four old nodes that were cut off and polled without a pause,
    one answered from L's state 2 s before any new node had L. Their statuses and searches were all held, though the index is filled in that same moment. Since mended: the wait now begins before the commit.

## And at 940ff43

Once each again, by a further reviewer, on a busy machine. The audit passed all thirteen and the checker twelve. In the run of finding 13, **32 accepted payments were lost**,
and six waited just over 60 s. In one run of 17's probe, the old set signed L while cut off, and none of its four nodes spoke of L until a new node had, 2 s later.

The [planted bug that slipped through](planted-bugs.md) was not the audit's miss. In that run's record the chain used the hub's sets 2 to 9 in order, each as the next arrived.
Set 9 was the newest at the end of load, and the hub committed set 10 0.58 s later. The new scenario is as strict with the bug, and leaves nothing to that race.
Its run without the bug is lighter: three updates where there were ten, and none before L or several in one block.
