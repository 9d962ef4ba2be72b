# A key's lease on chain

## The problem

Two running nodes with one key could have it tombstoned ([G49](bug-G49-a-twin-in-step.md)). Each watched for the other's votes, and a node cannot know of a vote that has not reached it.
After two rounds of tuning, a key was still tombstoned in 2 runs of 14.

But a node votes at a height only after it has executed the block before. What is in the state reaches it in time by construction.

## What was built

The module stores, for each consensus key, 32 bytes that name a process, and the height at which it got the lease. `MsgLease` changes that. The node reads it after each commit, with three reads of the store, before consensus goes on.
The guard refuses a vote or a proposal unless the lease is its own, or it has been let off for that very lease.

**Why two cannot sign.** Let block n give the lease from A to B. A signs at a height above n only after executing n, and then refuses. B signs from n+2.
It leaves out n+1 since a new validator may prevote there while it still holds block n back. No clock, delay or pause comes into that.

| Question | Choice | What else was weighed |
|---|---|---|
| What is an instance? | A process. Half of its name is random, and half is a hash of the home's p2p key and that file's time of birth. | A file in the home alone: a clone of the disk would be the same instance, and that is the usual way to make a spare in a cloud. |
| Does a restart keep the lease? | It claims anew. The home's half lets it claim at once, and sign anyway if 20 blocks and 10 s bring no lease. | With no such half, a validator whose sentries drop its transactions would never sign again after a restart. |
| A whole set restarts | No block can carry a claim, so the roll call clears each node as before, and it may sign until the lease next changes. | |
| When is that a stall? | The block is late, the other validators that are free to sign have no quorum, and the holder is not heard. After 15 s the second condition lapses, since they may lie. | The roll call alone. It clears a node within any pause between blocks of over 3 s, and whenever the silent key's own turn to propose times out. |
| Who signs a claim? | The consensus key, in the form of a harmless proposal, so that a remote signer can. | The warrant's key: its thief could then silence the validator. |
| Keys with no lease | A key outside the set waits for none. A new validator claims when heartbeats are first wanted, so nothing is added at the handoff. At genesis, an upgrade and after an export the chain is stalled, as above. | Claiming only at a takeover would send no transactions on most chains. But two joiners with one key would both sign at L+1. |
| Bound on free transactions | One in eight blocks, from a key that is in the set or awaited. A claim names a height at least eight after the last lease, so none can be played again. | A field of the heartbeat would need no new routing. But heartbeats are wanted only during a plan, and count towards the gate. |
| Taking turns for ever | A node claims only after four blocks with no vote by the key. One that loses the lease waits for 16 blocks, and twice as long each time that it loses before it could vote. | The module could refuse a claim while the key is in commits. A holder that is always too slow for the commit would defeat that, and a restart would wait for it. |

The chain does not enforce a lease, and cannot: a vote does not say who made it. So stock nodes sign as ever, and the watch for a second node's votes stays, for those.

## Why warrants stay

The plan was for the lease to name the key that answers roll calls, and so replace warrants. That was not built, since it loses cases that work today.
A warrant is needed only in a stall, where no block can register a key. At genesis and at an upgrade no key is registered yet. A node that has lost its machine in a stall [gets a new warrant](bug-G18-no-warrant.md), and would get no new lease.
And after a failback in a stall ([G42](bug-G42-a-failback-in-a-stall.md)) the chain would name the node that has stopped. To list both is to heed a revoked key, which is [G16](bug-G16-replaced-warrant.md).
So the package grew, by about 580 lines with the rest of this work, where it was meant to shrink.

## Evidence

`TestTwoNodesWithOneKeyNeverVoteAtOneHeightOfAMovingChain` runs five real processes. It records every vote that either node with the key signs, and fails if both voted at one height, which is stricter than looking for evidence.
Its runs take turns: the holder hangs and a spare is started; it hangs beside a running spare; it comes back in the midst of the takeover; both start at once. It does so with local keys, and with a remote signer for each node.

**The first version of the test passed at f060093 too.** On one machine a twin's vote nearly always arrives in time. So each node now gets the other's votes a second late, and f060093 fails in the first run, with either kind of signer.

| Test, on four shared cores | Runs | Both voted at one height | Other failures |
|---|---|---|---|
| Late votes, local keys | 56 | 0 | 0 |
| Late votes, remote signers | 56, and then five networks for seven minutes, at some 30 each | 0 | 0 |
| Prompt votes, local keys | 100 | 0 | 0 |
| Prompt votes, remote signers | About 25 | 0 | **1** |

**That failure is not explained.** A running standby with a remote signer, which had voted a moment before, did not take over in two minutes while the holder was paused. It was at the tip, and said `no_lease`. Nothing was signed twice.
By reading, it must have lost the lease once, and had every later claim refused, by its signer or its mempool. Both refusals were then dropped in silence, and the test kept no log of the guard.
The status now gives the last refusal, and the test prints that log. It has not happened again. The machine was heavily overloaded at the time, which is no explanation.

## The limit that is left

This was so in 0.2.0. [Another home now signs in neither of the first two cases](bug-G49-a-twin-in-step.md#the-waivers-are-gone).

A process signs without the lease in three cases, and is then protected only by the roll call and the watch for votes, as before.

1. **The chain cannot make a block without the key, and the holder is not heard.** Take two histories. In one the holder has died at height h. In the other it is paused there, or cut off together with a proposal.
   The spare sees the same in both. If it does not sign, the first chain never moves again, and the same holds of every set that restarts whole. If it signs, the holder in the second may wake and sign at h too:
   it has executed every block that exists, so nothing in the state can stop it. It is safe if the two share one signer.
2. **No claim reaches a block** for 20 blocks and 10 s, and the lease is nobody's or its own home's, or its signer is remote. Otherwise whoever can drop a validator's transactions could have it jailed.
3. **The key enters the set with no lease,** until the first claim is in a block.

`TestInAStallAProcessSignsWithoutTheLeaseOnlyIfItIsNeededAndTheHolderIsSilent`, `TestAClaimThatReachesNoBlockHoldsBackOnlyAnotherHome` and a test of new validators, [since replaced](bug-G49-a-twin-in-step.md#a-handoff-with-no-lease), show each edge.

[A review](internal-review-20-safety.md) found that a standby's own calls could hide the holder's, which is fixed, and that the first case is wider than its proof.
