# Each task takes its own turns among endpoints

**The problem.** A courier needs only one honest endpoint of each chain. An internal review of 0.4.0 broke that in four ways, and showed that an honest, slow spare made transfers expire. All of a chain's tasks shared one preferred endpoint, and five things moved it: any answer after another's failure or refusal, a survey every 30 s, a failed pass, a transaction that was offered again, and the probe of progress. So a liar could take the preference back within a second ([B142](bug-B142-a-liar-kept-its-turn.md)), two chains' surveys moved in step ([B143](bug-B143-turns-in-lockstep.md)), and a slow endpoint had everybody's work for a minute ([B144](bug-B144-a-slow-spare.md)).

**The rule.** `ibcclient.Turns` belongs to one task, and puts the endpoints of its turn in the context. Only that task's count says whose turn it is, and it goes through all pairs. A request still fails over, but that moves nothing.

The preference remains for those that have a `Chain` to themselves: the tools, the lab's relayer and the feed. An answer no longer takes it from an endpoint that said "no".

**The options.** Only the last was built, so the others are judged by reading.

| Option | Why not |
|---|---|
| Keep one preference, and move it only past a failure | The passes of a route that a liar made up fail every second, and each would end the honest endpoint's turn for all tasks. |
| Draw each turn at random | It pairs the honest in the end, but with no bound. |
| A new pair for every pass | A message that shows in every second pass is taken for a rival's work more often, and a lagging spare is read just after each delivery. |
| Ask the next endpoint too after a second, or bench one that is much slower | A quick liar then answers everything, if the honest endpoint is slow. |
| Give a slow endpoint rare turns | One pass through it takes a minute, so a transfer would still expire now and then. |
| **Turns for each task, and a second relayer for slow endpoints' turns** | Chosen |

**The length of a turn.** With two endpoints of each chain, some endpoint must have two turns in a row. At the old 30 s, one liar would have cost 60 s, which is a transfer's margin. So a turn is 10 s. A wait for relayers survives the turns in which its message is hidden, so it need not fit in one.

**The figures,** one run each, with all six scripts at once on three cores. Those of 0.4.0 are the review's.

| Case | 0.4.0 | Now |
|---|---|---|
| A liar that says the client is at the tip | The client expires | It crosses within 2 s |
| A liar on each chain that hides packets | Not settled in 200 s | Settled in 42 s |
| A spare that takes 9 s, and 16 transfers | Ten wait 41 to 63 s, and one expires | All arrive in 4 to 10 s |
| A false height in a search | Not settled in 150 s | Settled in 21 s |
| A history of 10,000 handoffs | The client expires | It crosses within 2 s |

**A wrong guess.** At first a walk through the index ended with its turn. But a packet that keeps failing ends every turn after one pass, so no walk would have lasted two seconds. A walk now has a minute of its own, and holds up only the turns of the endpoint that it began with.

**What it costs.**

- While an endpoint is slow, each route has a second relayer, whose memory of events has the same bound as the first's.
- A dead endpoint is tried first by every request in its turn, where it used to be left after one. One that hangs is benched as before.
- A client's update that falls in a slow endpoint's turn still goes through it. Sending it through a quick one would let a quick liar spoil every simulation.
- Turns that fail end early and turns that find nothing do not. So beside a packet that always fails, a liar that hides packets has most of that route's time, though never all.
