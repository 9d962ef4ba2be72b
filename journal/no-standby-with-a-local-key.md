# No standby with a local key

## The problem

With [leases](leases.md), a second node with a copy of a validator's key could run beside the first and take over by itself. That is safe while blocks come. In a stall nothing but an operator's word keeps the two apart, and each fix of that case bred the next:
the standby needed the override ([G49](bug-G49-a-twin-in-step.md)), an overridden standby left its holder vouching for an old height ([G84](bug-G84-an-override-beside-a-running-holder.md)), so standbys signed a report each second, and those kept stalls going ([G89](bug-G89-a-standby-keeps-a-stall.md), [G93](bug-G93-a-returned-standby-keeps-a-stall.md)).

## The decision

A home whose local key is in another node's hands stops, and takes the key only on `take-key`. The reports, their gossip and their record on disk are deleted. 7b375c02 is the last release with them. Leases stay, and so does the failover between nodes of a remote signer.

| Question | Choice | What else was weighed |
|---|---|---|
| When does it stop? | At the tip: after a block made since its start, or 5 s into a stall, with no proof of a later block and no later signature. | At the first foreign lease that it reads. A holder whose data was wiped replays leases from before it took the key. |
| A supervisor restarts it | A file makes each later start fail before it opens a database, and the exit status is 78, which the unit does not restart. | The status alone. Under Docker a clone would then try at every restart, and be a standby again. |
| What does the command grant? | The standing of the holder's own home that has lost its sign state, until it has the lease. So one step serves in a stall too, under the rule that less than a third may have lost theirs. | Only leave to claim. A stall would then take a second step, the override, which skips that rule. |
| Does it name the lease? | No. It is spent by the first lease, or by a vote of the other node. | The lease's height, as the override names a position. The height in the error is out of date once the holder has restarted, so a cold spare would need two attempts. |
| It sees its twin vote after it has sent a claim | It stays until the claim is in a block or has expired. | Stopping at once, which was the first draft. The claim then stops the holder too, and nobody votes. |
| It loses the lease to its own home's name | It stops only if it sees a vote. | Always. A restored home's own forgotten claim would then need an operator. |

## What is left of G49

Each part of G49's row was either closed, or has a run that looks the same to the node and in which it must sign.

| Part | Outcome |
|---|---|
| The chain goes on for 20 blocks without the twins' claims | **Closed.** The waiver is deleted. Its reason was that a censored validator could be jailed, which is less than being tombstoned. |
| A holder and its clone were both started while the key was out of the active set, and it returns | **Closed.** This was not listed, and was found while reading for this change. Only a key with no lease at all had to claim first. Now any process without the lease must. |
| The key's first lease comes in L, and the other twin prevotes ahead | **Closed.** The twin holds L, so it looks there for another node's claim before it votes ahead. To have the winner prevote for nothing was weighed, and costs a round if a third got its lease in L. |
| A standby of 0.2.0 passes for the holder | **Closed,** by deleting the inheritance of [G68](bug-G68-an-upgrade-in-containers.md). |
| A clone of the holder's disk, in a stall, unheard | Stays. It sees what the restarted holder sees. |
| Two homes of a key with no lease, likewise | Stays. Each sees what a validator sees at a chain's first height. |
| A signer whose sign state was copied in the same stall | Stays. Its node sees what a standby on the holder's signer sees. |
| An unmodified twin | Stays. It reads no lease, and votes before anything can tell the holder. |

The four that stay have marked tests in `signer/twins_test.go`. An unmodified pair double-signs in each of them, and on a moving chain too.

## What it costs

Four validators on IAVL made a block a second, and one came back on a new disk with its keys and settings. These are single runs, on three cores of a machine whose host withheld a tenth to a sixth of the CPU.

| From its start | 0.3.0 | Now |
|---|---|---|
| The chain goes on | It votes after 9.4 s. | It exits after 4.8 s, and again within 0.4 s of a restart. After `take-key` it votes in 10.5 s. |
| The chain needs it | No block in 90 s, without the override | With `take-key` first, blocks come after 22 s. |

The package did not shrink as had been hoped. The reports were 200 lines, and the command with its stop is nearly as long. Most of what looks like the standby's code serves remote signers and clones.
The scripts signing/1, 7, 10 and G49 of the internal tests run a standby with a local key, so their set-up needs what was deleted. That of G49 was run, and fails there, since the spare exits. signing/6 and 8 still show nothing.

- No automatic failover with a local key, and [a validator on a new disk needs its operator](bug-G101-a-new-disk-needs-its-operator.md).
- A restarted validator whose claims reach no block does not vote while the chain goes on without it. If the chain needs it, it signs after the quorum probe, as before.
- A validator that restarts within eight blocks of its last claim, and just before its key joins the active set, misses a few blocks or delays one by a quorum probe.
- `take-key` beside a holder that is only partitioned, in a stall, can double-sign, as the override could.
