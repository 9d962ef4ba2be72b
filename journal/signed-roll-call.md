# A roll call that strangers cannot join

## The problem

The [signing guard](signing-guard.md)'s roll call was unsigned, and had room for any key. An internal review showed two results.

- One message of 2,048 invented keys to each sentry pushed the real calls out. A restarted set made no block in 70 s, against 5 s.
- 512 invented keys pushed a real signature out of what a witness passed on, so a restored validator was allowed to sign again.
  That test also has the stranger invent a quorum, which the first journal had listed as a limit.

We had reasoned that a false statement costs a bounded wait, and had not asked what a false statement *displaces*.
Two more faults showed once real operators' set-ups were tried, each in a test that fails on the old code:
a set behind sentries that run stock CometBFT never signed, and nor did a set of remote signers at the upgrade that adopts the guard.

## Options

| Option | Why, or why not |
|---|---|
| Larger bounds, or a share for each peer | A sentry mixes its strangers' calls with the real ones, so the next hop cannot tell them apart. |
| Unsigned calls, for known keys only | Ends the crowding. A stranger could still invent a quorum, or say that a third has forgotten. |
| No roll call: count the votes that consensus holds | A restored node's own log holds a quorum of votes from the past. And a set that restarts between heights has cast none. |
| **Signed calls, for known keys only** | Chosen. Memory is one call and one signature for each validator, so there is no bound to fill. |

Only the last was built. The others fail on paper, so there was nothing to measure.

## What it took

**Freshness.** A recording of an old call is as well signed as a new one, and a restored node is just where it was recorded.
So a call counts only if it was signed after the listener's start. Going by the signer's clock alone, a validator whose clock was
five minutes slow went unheard for five minutes. So a call also names the latest question that its signer had heard, by the asker's clock.
A random challenge from each asker would need no clock at all, but every call would then list up to 180 of them.

**The cost of forgeries.** For each key the newest offer is tried first, and a peer with one false offer is dropped and its others
ignored. That is at most one verification for each validator and one for each peer in a tick, however much is sent.

**Remote signers** sign only votes and proposals, and in a stall they have usually voted already, so cannot even
[delegate](remote-signers.md). The guard therefore has the signer name the node's p2p key once, at a quiet moment, and keeps that on disk.

**Stock sentries** pass on votes and blocks and nothing of ours. From behind them, a set that has restarted cannot be told from a
validator that was restored together with its sentries, and cut off. The first must resume. So where a chosen peer without the guard
stands at our height, the guard goes by its persistent peers' heights, and by the votes that consensus brings. We considered making that the
rule everywhere after a wait, which is simpler, but it would give up the quorum even on networks that can have it. Peers that came unasked never switch it on.

**The override** goes through a file beside the key that the running node takes and deletes. A flag or a setting could be left on,
and an RPC route could be reached by strangers.

## Evidence

- The simulation's liars now forge calls and play recordings back. In 1,000 worlds no key signed twice, and none was stuck with under a third lost.
- In a rehearsal of 4 + 4 validators behind sentries, with six strangers attacking the guard, the swarm and the archive, the whole new set
  was killed for 3 s. The longest gap between blocks was 5.7 s. That is one run, on a busy machine.
- With 3 + 3 validators and no listed peers, only a seed, the same fault left a gap of 8.1 s. With the old set behind stock sentries
  and killed for 3 s, it resumed, and the slowest payment at that moment waited 10.8 s. That run then failed for [another reason](swarm-among-strangers.md).
- `BenchmarkATickAsASetRestarts`: while all of 180 validators ask at once, a sentry with 50 peers spends 27 ms of each 100 ms tick, and sends each
  peer 260 KB a second. That lasts for the seconds of a restart. While nobody is in doubt nothing is sent.

**A wrong guess.** At adoption we first excused a remote signer only for signatures at decided heights. The test then hung on one run
of two: a node that is simply stopped has often voted at the next height. It now always stops a node so, and the guard excuses that vote
too if the consensus log, which holds the lock, is still there.

## Limits

- Behind stock nodes, a validator that loses its keepsake, and whose sentries are rolled back and cut off too, signs in the past.
- There, and with a remote signer whose warrant was lost with the machine, one that may have lost a lock cannot learn who else has.
  It waits for fresh votes from a quorum, or for an override. So such a stall may need an operator though under a third forgot.
- A node passes on only the calls of keys that it knows. A relay that was rolled back to before a validator joined does not relay for it.
- A warrant does not expire. Whoever steals that node's p2p key can speak for the validator in roll calls, though never vote.
- A validator whose clock is ahead, by ten minutes at most, makes calls look fresh for that long.
- On real nodes the signed roll call has been run only with a handful of validators.
