# The signing guard

The documents and the code now call the roll call a *quorum probe*. It has since been [signed, and made to work behind stock sentries](signed-roll-call.md).

## The problem

CometBFT's signer refuses to sign at or below the position in its state file. A wipe or a restore from backup
takes that file along with the chain's data, so the node that comes back is consistent, only old. Nothing on its
disk says so. `TestWithoutTheGuardRestoredValidatorsSignTwice` shows the result on real nodes: two validators
restored together sign the same heights again, with an up-to-date node among their peers.

Four demands pull against each other:

1. Never sign twice, even if every validator is restored at once and one up-to-date node is left.
2. A set that merely crashed looks exactly like that from the inside, and must resume within 15 s.
3. A validator that has never signed looks exactly like one that was wiped, and must be able to end a stall at L+1.
4. A peer may lie, and must not be able to silence us.

## Options

| Option | Why not |
|---|---|
| `double_sign_check_height` | Reads only the node's own, old, blocks. Trips on every ordinary restart. |
| Abstain through the tip and one more, after every start | Meets 1. A set that crashed never resumes. |
| Ask peers for their height, and wait until we reach it | A claim can't be checked from an old disk. Either a liar silences us, or the wait has a limit, and then a slow catch-up outlasts it. My first design had this, with a patience that reset on progress. The roll call made it unnecessary, and the guard now believes no claim of height at all. |
| Ask direct peers for our last signature | Unforgeable, and tells a crash from a rollback. But when all our peers were restored too, they all agree on the past. |
| Deposit each vote with peers before releasing it | Closes the last gap (see Limits), and adds a round trip to every vote of every validator for good. Not built. |
| Block inside `SignVote` until it is safe | Consensus holds its lock there, the consensus reactor waits on that lock in the connection's receive loop, and the answer that we are waiting for is behind it. |

## What was built

After any start, the guard signs once either of two arguments holds.

**The chain moved.** A block's time is the median of the votes for its parent. If the last block's time is later
than our start, the block was made after our earlier life ended, and that life can't have reached the next height.
This needs no peer to be honest or up to date, and holds whatever happened to the disk. It is the usual case, and
costs about two blocks. It rests on our clock, so it is also made to wait 1 s for the peers' evidence, which overrules it.

**The chain is waiting for us.** Nodes gossip a roll call. A node in doubt asks for its key's last signature, and
every node relays both the question and the best answer, verifying it on the way. Validators say that they are
present, and that statement passes only between nodes at the same height. The guard signs when:

- More than two-thirds of the power is present at our height. With less, a vote decides nothing, so withholding it
  is free. This alone covers a restored minority that is cut off from everyone who knows better, and a node that
  is crawling through old heights.
- Nobody has shown a signature of ours above our height.
- That has been so for 1 s since every doubting node last missed a configured peer, or else for 5 s. CometBFT
  waits up to 3 s before it dials.

A node that is shown a signature that it doesn't remember has *forgotten*. It never signs at or below it. If the
signature is within two heights of the undecided one, it also waits three times as long, doesn't propose (peers
discard old proposals, so ours could go unreported), and signs only if those who say that they forgot hold under
a third of the power. That bound is for forks, not for double-signs: they have lost their locks. If a block was
committed somewhere, under a third never locked on it; with under a third more who forgot, the two together still
can't make a quorum for another.

CometBFT asks for each vote once, and then waits for a quorum with no timer running. A refused vote that the
quorum needs would hang the chain. So the guard keeps the last prevote and precommit that it refused, signs them
when it may, and hands them to consensus. To everyone else they are late votes.

Statements in the roll call are unsigned, since a remote signer signs nothing but votes and proposals. So none is
allowed to keep a sound node silent: "missing" costs 4 s, a false signature gets the peer dropped, and "forgot"
is heeded only by nodes that have themselves forgotten. Patience is counted in ticks, so a paused process doesn't
spend it. In steady state nothing is sent.

## Evidence

`simulation_test.go` runs real guards around a sketch of consensus: 1 to 7 validators, in a line with the one
up-to-date node at its end or all connected; crashes, wipes and rollbacks of any share; staggered returns, isolated
minorities, pruned peers and liars. It counts every signature made, seen or not. Each rule was removed in turn:

| Of 500 worlds | A key signed twice | Stuck, with under a third lost |
|---|---|---|
| The guard as it is (also in 1,000) | 0 | 0 |
| No guard | 257 | 0 |
| No need for two-thirds to be present | 78 | 0 |
| No longer wait for a missing peer | 17 | 0 |
| Evidence is not relayed | 1 | 0 |
| May sign at a position that it was shown | 1 | 0 |
| Refused votes are not kept | 0 | 500 |

The sketch has no rounds, so it can't show the one-third rule; `judge_test.go` and the real nodes do.

**The simulation found a bug of mine.** It passed 400 seeds at first. But removing the relaying of evidence changed
nothing, which meant that it was too kind: stale nodes always caught up by gossip before their patience ran out.
With pruned peers added, the *unchanged* guard signed twice in 15 of 1,000 worlds. There was one counter for both
waits, so time spent waiting for a missing peer counted towards the short wait, and the node signed the moment
that peer connected, before it could answer.

`guard_test.go` runs real CometBFT nodes: genesis, a whole set stopped, one validator, a remote signer, every
validator restored, and a wipe both on a moving chain and in a stall.

In rehearsals, a whole new set that was killed for 3 s left a gap of 7.5 s between blocks (`disks.toml`, on a busy
machine). With the three largest of five new validators killed for 90 s at L+1, that block was seen 19 s after their return, at a load average
near 200 on 32 threads; it held the whole backlog of 4,886 transactions, and the guard had cost it one round.
On machines of four cores it took 17 s and 25 s. The aim of 15 s has not been seen met.

## What the review found

I had written down, as a limit, that a restored quorum with no up-to-date node in reach looks like a set that
crashed. The review made a scenario of it: the whole old set, partitioned after the handoff and then rolled back.
It built a second history, with over 300 double votes. The promises have no such exception.

Waiting longer doesn't help: a set that crashed after its other peers left for good must resume, and sees the same.
Only something that outlives the data can tell the two apart. So the guard now also writes its last signature at
each step beside the key, and reads that file as one more witness. It is written after the signer's own state, so a
crash can't put it ahead. It adds to the evidence and replaces
none: a whole machine can be lost or restored too, and the simulation and most real-node tests still run without it.

That made a new way to hang. The copy can show a vote that never left the machine, which may not be signed again
and which the quorum needs. So the guard rebuilds such votes from their signed bytes and casts them as they were.

## A whole set restored, between two heights

`scenarios/all-restored.toml` restores every new validator at once, while the old nodes still hold the chain. It stalled
for good, and the audit failed it: nobody had voted at the undecided height, so 4.7 gave no excuse. The guard had
reasoned that a signature at the height before might have been followed by one that no peer saw.

But the copy beside the key is written before any signature leaves the guard. If it is ahead of the sign state, and no
peer can show anything later, it is the whole story. What made a third dangerous was lost *locks*, and a lock takes a
precommit. So a node whose copy shows none at the undecided height no longer counts as having forgotten. The copy is
now synced after each precommit, one more wait for the disk in each block. What is given up: a copy that is itself
restored, from a later backup than the data and within two heights of the tip, is believed.

## Limits

- **A vote that no reachable node has seen is invisible**, if the copy beside the key is lost too. If the chain
  is stalled and needs us, and our last vote reached only machines that are down or were wiped too, or only a client of our own RPC, we may sign there again.
  No guard can exclude this and still end the stall, as promise 4.7 demands below a third.
- A third or more that forgot, with no such copy or with a precommit in it, stalls the chain until operators decide. I considered resuming when every peer stayed
  up and saw nothing from us at that height. It can't rule out a vote signed and not yet sent, and 1.10 outranks 4.7.
- A liar can claim that others forgot, and so prolong a stall that needs a node that really did. It can also claim
  that absent validators are present, which leaves only the evidence to protect us.
- If over two-thirds are restored, copies and all, and can reach no up-to-date node within 5 s, they are a set that crashed, for all
  anyone can tell.
- A validator that doesn't run the guard never answers the roll call. With a third of them, a stall doesn't end.
- A node that lost its consensus log once lost its lock too. The guard [now keeps it](bug-G1-lost-lock.md).
- A remote signer's state is out of sight, so the guard keeps its own copy: one more synced write for each signature.

## A neighbour that could be reached, and went unheard

`TestRestoredValidatorsCatchUpAndStallRatherThanSignTwice` saw a double signature once, on a machine at a load of about 100,
and not in 238 runs after that. Nothing was logged, so the cause is inferred. Reading found two ways there, and both are closed.

- The guard gave a neighbour one second from its first bulletin, whatever that said. A neighbour's next look can wait longer than
  that on its consensus lock. Now it counts only once its bulletin repeats our question, since the answer comes in the same one.
- When two nodes dial each other at once both fail, and CometBFT tries again after more than the five seconds of grace. The node
  hid this by dialling for itself, and the guard depended on that without saying so. The guard now does the dialling.

A neighbour that takes more than five seconds still counts as out of reach. The keepsake covers that case, and the test has it off.

## A block that only the wiped node knew to be decided

`TestAVoteThatOnlyTheKeepsakeKnowsIsCastAgainAndNotSignedAgain` once stalled for good on a busy machine. Its message, "catching up", was
no help: it had been formatted before the wait. It now gives every node's height and doubt at the end. The suspects were recent changes
to block sync and to which peers count, and all were innocent. The test then passed 160 runs. In a copy that stopped the nodes within 0.2 ms of a block
and not 20 ms, it stalled once in 80, and showed why.

Two nodes had committed a block and prevoted at the next height, while the other two, with 6/10 of the power, were still waiting for precommits.
Of the first two, one was wiped and one never returned. The wiped node caught up to the others' height. Its key had signed above it, so it would
neither sign there nor say that it was present, and without a quorum present it did not cast its old precommit either. That breaks promise 4.7:
8/10 of the power was up, and only 2/10 had forgotten.

| Option | Why not |
|---|---|
| Cast the key's old precommit in spite of doubt | Not enough if the commit needed the absent node's precommit. One that has yet to vote must then sign, and it sees no quorum. |
| Say "present" at a height known to be decided | It invites a restored validator to sign there again, which is what the roll call is for. |

So with its first signature at each height the guard copies the commit of the height below to `config/last_commit.bin`, and casts those precommits if it ever
finds its node at that height again. Nobody signs anything, and consensus verifies each vote, so the argument for safety is unchanged.
It costs one read of the block store and one unsynced write in each block, which have not been timed.

`TestACommitThatOnlyTheBackupKnowsIsCastAgain` brings the harder case about on purpose. It stalled in 4 runs of 4 before. Afterwards the package passed 24 runs of 24, and
the hurried copy of the first test 240 of 240, at a load of about 80 on 32 threads. The commit has since [moved into `last_signatures.json`](bug-K9-last-commit.md).
