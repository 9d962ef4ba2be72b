# The old set's last block must outlive it

**Problem.** Old validators that die the instant they commit L are to cost only time. Many rehearsals had killed or stopped them about then, and
it held. Then one run of [the third review](internal-review-3.md) stalled for good. Two old nodes had committed L and said so, and the kill came
before their precommits had been gossiped. Every survivor had the block, and none had a quorum for it. A payment in L had been saved on a chain that could not go on.
The window is some tens of milliseconds. Probably executing L had usually covered it, by accident.

To see it every time, cut the old set off from the rest from L−1, and kill it for good when L is first seen (`e2e/lastblock_test.go`).

| Option | Against it |
|---|---|
| Send L's precommits at once, without gossip's timers | Narrows the window. A slow link opens it again. |
| Sleep while committing L, or while signing for it | A guess at how long is enough. The node holds consensus's lock then, so it can hear no peer say that it has the block, and serves none that lacks a part. |
| Tell clients of L only when L+1 has come | Adds a block to the wait that matters most |
| Tell clients of L only when a new validator has it, or after 3 s | Built first (940ff43). See below. |
| **Don't commit L until a new validator has** | Built (`node/rounds/lastblock.go`). If no new validator can be reached, L's payments wait too. |

## First try: keep quiet

The node held back every reply and event from committing L until a new validator had too. It passed a cut of 1.5 s. But it mended only what clients were told:
cut off for 6 s and then killed, the old set still ended the chain. Worse, it hid the window from our own tests, since `handoff` is when L is first *seen*, and it
shortened the reported gap (1.16 s where the truth was 3.1). We had written that closing the window would need a change to CometBFT's counting of votes. It does not.

## What is there now

Consensus is safe under any delay of messages, so a node may delay them. We already wrap the consensus reactor. At a block that removes a third of the power or more, a node
that is not in the next set gives consensus every precommit except those that would complete a quorum, leaving room for its own. It sends the whole quorum
on to its peers, and counts the rest once any peer is past that height. Only a next validator can get there first. So the rule needs no knowledge of which peer is
which, and works through sentries. It reads the two sets alone, so it also covers a hub update that replaces a third.

Three simpler forms would have stopped the chain, on paper:

- **Hold every precommit.** A round that is split between the block and nil then never ends.
- **Always leave room for the node's own vote.** If it voted nil, or its guard withheld the vote, the node holds votes for a quorum that does not exist. So the room is given up 5 s after its turn.
- **Pass votes on by CometBFT's gossip.** That sends only the round that the peer is in. Holding can leave old nodes in different rounds, with a quorum in an earlier one.

**No time limit.** We thought of 40 s, so that an old set with a quorum would always keep promise 4.1. But any limit brings the loss back for a longer cut, and buys one block of payments on
a chain that is about to stall anyway. The price is in the audit, which now also counts as an outage the time at L in which faults hold *every* new validator. Before, that outage began one block later.
And if they never return, the run stalls without an L, so a fault that waits for `handoff` never comes due.

| Faults, with 4 + 4 validators; the old set is killed for good at `handoff` | Before | Now |
|---|---|---|
| The old set cut off for 6 s | The chain ends | Passes; slowest wait 7.0 s |
| The new set cut off for 75 s | Not run | Passes; L to L+1 in 1.2 s |
| The new set killed for 30 s, and the old set killed and restarted while it waits | Not run | Passes |
| The new set wiped for 5 s | Not run | The chain went on, but **the audit failed** |

That last run found another fault. While its archive was incomplete, a node answered `tx_search` with "catching up" even for a packet that it knew to have been sent outside any transaction.
Relayers then never tried `block_search`, and the hub's rewards stuck. That is fixed, and the run passes. The headers from before the wipe had gone with the old set, and nothing can bring those back.

The [fourth review](internal-review-4.md) found a hole. CometBFT takes votes as soon as block sync ends, and only then replays its log. A node restarted while it waited passed
a vote against an empty count, and the log completed the quorum. Votes now wait for the replay.

**What it does not cover.** One new validator is enough to end the wait. With the others cut off, and that one destroyed together with the old set, the chain still ends. To cover that, new validators would
have to wait for one another too, by a new exchange of signed receipts at the very moment that matters most. We did not build it then. [Every node now waits for a third](bug-K6-one-new-validator.md).
A validator with two-thirds of the power commits on its own vote. A stock node does not wait, and a peer that lies about its height ends the wait early. Each of those leaves the window as it was.

## A stranger ended the wait

"Any peer is past that height" was a peer's word. One false `NewRoundStep`, sent to any public node, had that node commit L. Its own peers then saw it past L,
and the hold was gone everywhere within three seconds. The hold is now a package of its own, `node/lastblock`, and only a next validator's signature ends it.

| What ends the hold | Against it |
|---|---|
| The height claimed by a peer that the operator has listed | It is still a peer's word, and a public node lists nobody |
| A next validator's vote at L+1 | No new message. But that vote comes a `timeout_commit` after L, so clients would see L a whole block late, which is the wait that matters most. Behind sentries each hop would also execute L in turn. |
| A heartbeat for L | It is signed only after L is executed, and it travels by the mempool |
| **A receipt, signed as soon as L is on a next validator's disk, with the vote to fall back on** | One more message |

The receipt is signed with the key that signs heartbeats, so a remote signer needs nothing new. Old nodes used to wait until a new one had *executed* L. They now start executing at about the same time.

A stock node carries no receipts. So after two seconds a holder tells each peer that claims a greater height that it is at L+1 too. CometBFT then sends it that height's votes, and it checks them against the next set.
A peer never believes a height to go down again. A holder that turns out to lack the block itself therefore reconnects to those peers, or none of them would send it.

Reading the code again for this found two more ways past the hold, both closed. A quorum from two or more rounds ahead went straight to consensus. And a copy of a held vote with its
timestamp altered took the real one's place, since CometBFT matches a duplicate by its signature alone; consensus then refused it at the release.
