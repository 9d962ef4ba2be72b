# Following on a real network: couriers, opting in, and the audit

## The problem

The source `follow` takes only proofs. Somebody must bring them, and must notice a forged one within the delay, through endpoints that may lie. And a rehearsal must tell a right seat from a wrong one without the module's help.

## Getting a listing to the chain

The provider holds only a listing's tag, so the listing needs another way.

| Way | |
|---|---|
| In the memo of the provider's transaction | Not built. A key, a signature, a payee and a peer do not fit the default 256 bytes, and couriers would need an index. |
| From the validator's `website` | Not built. Any validator could have couriers fetch any address. |
| **From places that a courier's operator names** | Built. The validator needs no coins of the follower. |
| **`opt-in`, from the validator's own daemon** | Built. It needs nobody's consent. With two validators, its estimate was 277,468 gas with the set and 226,518 without, both at 1.5 times the simulation. |

The chain keeps each listing that it has taken. So a courier stores nothing, and one comparison of the provider's records with the chain's entries covers an opt-in, an opt-out, a lapse and a new key.
An operator that keeps changing its details costs one proof in each delay.

## Endpoints that hide work

The relayer for Interchain Security moves to another endpoint after a failure. Here the worst lie is that there is nothing to do, which fails nothing. So each duty takes every pair of endpoints in turn.

## Reporting a fork

Relayers find the forged header in the transaction that brought it, and submit both as misbehaviour. That needs an index, and an endpoint can withhold it. But 07-tendermint also freezes on an ordinary update that conflicts with what it holds.
So a courier compares the client's consensus states with the provider's headers, and brings the true one. A forgery far above the tip falls to any lower header that is no earlier, which is why the delay counts from a header's own time.

The first version searched the client's heights for a true header to start from. A forger could have made that outlast every turn, by giving the client many. It now starts from the set that counts, and searches only before there is one.
Reports have a budget of their own, or validators could use it up with opt-ins first.

## The audit

It cannot work out the seats beforehand, since they depend on who was running. So it takes each set that was seated, and asks whether the hub's own headers and blocks account for it. Of a proof it reads only the header and the operator that it names.
The module caps by sorting integers, and the audit by bisecting for a rate in floating point. Fifteen doctorings of a real record must each fail.

It was wrong once. For a shed validator, whose power moves unseen, it allowed a slack that grew with each step, and then took a step for a removal. What the seated lack of the whole gives that power exactly. `follow-and-leave.toml` is that run.

## Runs

All were on three cores of a busy machine, often two at once, so the waits say little. A second figure is of a later run, at 8e0d3f1a, after a set came to need a proof of the staked power. The demo and the seeds ran before that.

| Run | What happened | Slowest payment | Audit |
|---|---|---|---|
| The demo, to `follow` and back to `staking` | L came 17 s after the approval | 2.39 s | Passed |
| `follow-churn` | 17 sets proven; an opt-out, an opt-in and a lapsed entry | 2.35, 11.43 s | Passed. The first run failed only the replay, which was by another build. |
| `follow-halt` | The alarm came 29 s into a halt, with `max_silence` at 30 s, and ended 11 s after it | 1.18, 3.79 s | Passed |
| `follow-fork` | The one courier left had frozen the client within 2 s. The forged set never counted. | 2.91, 4.13 s | Passed |
| `follow-changes-hands` | The client crossed both of the hub's handoffs. The last good set stayed between them, with the alarm. | 1.74, 9.88 s | Passed |
| `follow-no-show` | The one that never started had no seat. One that died lost its own in 8 s, and had one again 19 s after its restart. | 1.95, 7.56 s | Passed |
| `follow-and-leave` | Steps went on while a validator was shed | 2.86, 3.98 s | Passed |
| Seeds 10000002, 10000008, 10000012, 10000015, 10000025 | | 4.5 to 19.1 s | Passed |
| Seed 10000003 | 31 processes with strangers, while 260 other validators shared the machine | 70.5 s | **Failed** 3.8 and 6.7 |
| Seed 10000023 | 44 processes under attack throughout. A validator got 0.055 cores. | 60.4 s | **Failed** 3.8, 6.1 and 6.7 |

Those two are seeds that want eight cores, and no check of the seats failed in them. Neither was traced or run again: that they only starved is an inference.

With steps of 5 s, absence is judged over about ten blocks. In three of the seeds, validators that were merely short of CPU lost their seats, and had to climb back. A real plan judges over an hour.

## Not done

- A courier needs named clients on both chains, so the provider must be linked in the usual way, though following needs only one of them.
- The lab's fork is a header signed with the hub's keys. No two halves of a hub have run apart.
- No hub of over seven validators has been followed on processes.

Seeds 10000003 and 10000023 each passed once on eight cores, at be74b3fe, with no change made for them. Why they failed on three was not traced. At 5efe3edc, `make follow` passed, and so did the demo with the route `["follow", "staking"]`.
