# M12. Absent neighbours kept the gate shut

**How it shows.** On a list of 180 equal powers, eight dead members with adjacent addresses stop the handoff, with 96% ready. That breaks promise 4.4.
The same goes for four dead members of both sets that [cannot be shed](bug-M3-first-proposers.md).

**Cause.** They would propose one after another. On standard nodes eight such rounds take 60 s, so the gate stays shut, and the chain runs on its old set.

**Why it is open.** Each way out breaks another promise. Opening breaks 4.1, and seating the set without them breaks 1.5. The module cannot change the order of proposers
except by the powers, which 1.5 fixes too. Only shorter rounds would do, and a standard node keeps CometBFT's. Governance can plan again without them, or with a higher `max_absent_proposers`.

**An attempt: shorter rounds.** CometBFT's own consensus and gossip were given [the fast node's timers](rounds.md#absent-proposers), which hardly wait for a proposer that has not been voting, and leave a round once it is lost.
Each row is one run of 17 such nodes in one process, with empty blocks and CometBFT's default settings, in a set of 25 equal powers whose eight neighbours were absent. CometBFT moves the order on by one for each height, and not for each round,
so the first height meets eight absent proposers, the next seven, and so on. These are the seconds that each took.

| Timers | Delay each way | 8 absent | 7 | 6 | 5 | 4 | 3 | 2 | 1 |
|---|---|---|---|---|---|---|---|---|---|
| CometBFT's | None | 64.3 | 52.9 | 42.6 | 33.4 | 25.0 | 17.7 | 11.3 | 5.8 |
| The fast node's | None | 4.9 | 4.5 | 4.1 | 3.6 | 3.2 | 2.8 | 2.4 | 1.9 |
| The fast node's | 100 ms | 8.7 | 7.9 | 7.2 | 6.3 | 5.4 | 4.7 | 3.7 | 3.0 |

That would serve eight, but it only moves the bound. A lost round still took 0.43 s, or 0.82 s with the delay. Promise 4.3 wants all gaps of 10 s within one minute, and by extrapolation that fails at about 25 neighbours, or 15 with the delay, where 4.4 allows 59 of 180.
The gate would also have to trust that the new validators have such timers, which no heartbeat says, and every standard node would lose CometBFT's. It was not kept. A chain of fast nodes has those timers, and its plan can raise `max_absent_proposers`.

**No timer can mend it all.** Let 59 neighbours of 180 be absent, so that 4.4 demands the handoff. By 1.5 they are seated, and they then propose in a row: they have one power and one priority, and CometBFT breaks the tie by address.
No round is left without two exchanges of votes, so with 100 ms between validators it takes 0.2 s if nothing else takes any time. The heights that meet 59 to 50 absent proposers then take 10 s or more each, and 109 s together, which breaks 4.3.
To shed them after the swap would break 5.2, and to pass over rounds takes a fork of CometBFT.

**The other side of the bound.** The default of six keeps each gap under 60 s, for 4.1. But the first row shows that on standard nodes four in a row already make gaps of 10 s for 54 s, five for 87 s, and six for 130 s, which breaks 4.3.
Any CometBFT chain with that set would do the same. A default of four would keep 4.3, and break 4.4 more often.

**Tests.** `TestTheHandoffHappensThoughEightNeighboursAreGone` and `TestAbsentProposersThatTheGateLetsThroughDisruptForAMinuteAtMost`, which are both expected to fail.
The second adds up CometBFT's default timers, which alone make 80 s of five in a row. No value of `max_absent_proposers` passes both.

**Fixed** by [passing them over](passing-over.md), which keeps 1.5 and amends 1.6 and 5.2. The default is now four. Both tests pass, the first with an old set large enough for early seats, and with ten minutes in which the eight were not heard from.
