# Shedding only on notice

## The problem

Up to 0.3.0 (7b375c02), a default plan shed any validator that was silent for ten minutes, and passed over absent newcomers, up to a third of the power. The chain cannot tell a crash from an attack.
So whoever could cut a third off for ten minutes needed only 22.2% of the stake to fork it ([N5](bug-N5-22-percent-can-fork.md)), where a chain's own jailing commonly takes hours. Adopting the library made a chain weaker during a plan.

## The decision

`shed_after` is off by default. A validator is then shed only on a notice that its own key has signed, and nobody is passed over. Crashes are left to the source's jailing. A plan that sets `shed_after` behaves as before, and its summary says what a fork then takes.

| Question | Chosen | Why, and what lost |
|---|---|---|
| Is a leaver shed before the quorum needs it? | After ten minutes, as before | Otherwise it is either jailed for a clean stop ([M69](bug-M69-a-clean-stop-is-jailed.md)), or wastes its turns and the chain's slack for the whole plan. It has signed, and could have unbonded. |
| Does the cap stay? | Yes | A mass restart sends notices too. |
| Does a new plan void notices? | No longer | Silence used to shed such a leaver anyway. It cannot sign again, and would now have counted as a crash. |
| Absent proposers | The gate waits one patience for them, and then opens | To stay shut lets five validators deny a ready quorum its chain. Under `shed_after` it also waits until each could have been passed over or shed, which closes [M12](bug-M12-dead-in-both-sets.md). |
| Delete passing over? | No: it is behind `shed_after` | A pending plan says "no more than four absent in a row", and keeps that only by passing over. It is also the one way for nodes on CometBFT's timers to keep 60 s with such a set. Scaled totals would have had to stay in any case, for evidence. |
| A hold that runs out | Sheds only those who gave notice | A dead validator with a seat is jailed in time, and the offer without it ends the hold. |
| Drop the jailed from a held set? | Not built | It would be within the principle. But an unmodified chain has stalled by then, on the update that we hold. |
| Fill vacant seats with newcomers? | No | Whoever has 25% of both sets would then have a third. |

Approved plans have their defaults spelt out in the state, so they keep their ten minutes with no migration step. They differ in three ways: their gate cannot stay shut for good, notices outlast them, and leavers hurry the gate less.

**A trap that reading found.** The gate stops waiting for its margin once a quarter of the old power is silent. In `surge.toml` one of four leaves, and rehearsals used to shed it after 10 s. Now it keeps its seat, so the gate would have armed at three of four ready, shed the leaver, seen no risk, and disarmed.
That false arming would also have set off the scenario's fault at the wrong time. Leavers now hurry the gate only into a set of which a smaller share is missing. Crashes hurry it as before.

## Breaking up a run with no cost in safety

Neither was built. Each is a new mechanism as large as passing over, and bends 5.2.

- **Park the power of the absent under a key that nobody holds.** Every share and the quorum stay as they are, and one large seat's turns are evenly spread. But their return then ends no stall, and every source and explorer meets a validator that does not exist.
- **Move the powers a little for one block,** so that equal validators get different priorities. With powers of 1 or 10, a little is not little.

Seating the present early cannot do it: the absent share one priority, so nobody can come between them.

## What it costs

- Crashes that add up to a third before the source has jailed them stall the chain, as on an unmodified one. A list jails nobody.
- A long run of absent proposers is slow on unmodified nodes ([M110](bug-M110-a-run-of-absent-proposers.md)). We first wrote that of our standard node too, from an old entry, and a rehearsal refuted it.

Each row is one rehearsal on four cores of a crowded machine, from which the host took 8 to 27%. All passed their audits.

| Scenario | L to L+1 | Longest gap | Slowest transaction near the switch |
|---|---|---|---|
| `neighbours.toml`: the first five of 17 proposers never come | 6.8 s | 6.8 s | 10.1 s |
| The same, on standard nodes | 5.2 | 6.1 | 8.7 |
| `jailed.toml`: six of ten crash, and are jailed | 0.6 | 3.9 | 2.7 |
| `attrition.toml`: five of ten stop cleanly | 0.2 | 4.0 | 5.7 |
| `surge.toml` at 100 a second and 100 MB, with no links | 0.9 | 4.1 | 6.5 |
| The same, with `shed_after` of 10 s, as rehearsals had | 1.0 | 2.1 | 3.4 |
| The default again | 0.6 | 1.9 | 3.1 |
| With 10 s again | 1.1 | 1.6 | 3.6 |

The surge's handoff is the same by design: its leaver is shed when the gate arms, and one hung proposer is no run. Until the arming the leaver now keeps a quarter of the turns, each of which costs an exchange of votes.
The gap of 4.1 s came as the leaver exited during its own proposal, when it had a seat under either rule. The full `surge.toml` was not run.
