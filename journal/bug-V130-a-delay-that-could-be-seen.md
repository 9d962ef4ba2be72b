# V130. A slow clock hides a steady delay that something could show

**Fixed** since 0.3.0: a node that cannot check its clock [goes by the latest that it has heard](the-latest-clock.md), and a validator waits for its own vote. Servers that have never answered show nothing, so that case is V11's proven limit, and [stays open](what-no-node-can-do.md#v130). The rest of this entry is of 0.3.0.

**Found by** the internal test of the fixes to answers, 9 January 2027, by reading [V11](bug-V11-slow-clock-and-delay.md)'s proof. That holds for a node that is no validator and has no server, but the assumptions claimed it for all.

**How it shows.** A node's clock is slow, and its blocks come as late, by a slow link beyond an unmodified or lying peer. It calls its state the latest in three cases that the proof leaves out.
The error is at most what the clock is slow by, unless every server tells a still earlier time.

| Case | Cause | Why it is open |
|---|---|---|
| Only one server is true, and another is as slow as the node | The node goes by no time that only one of several servers tells | It hears the same if its clock is true, its blocks are prompt, and one server is fast. Going by the latest time lets any one server silence it. That was tried, and fails `TestOneServersTimeNeitherExcusesADelayNorSilencesANodeBesideAnHonestOne`. |
| All its servers are down | A server's word counts for 15 s | To keep the last word was [tried and dropped](bug-V11-slow-clock-and-delay.md#one-server-that-is-down). To refuse while none answers would silence each joiner whose servers left with the old set. |
| It is a validator with under a third of the power, and has no server | It does not use its own precommits as a round trip | Not tried. One that is so late is in no commit, but neither need a healthy one be whose signer is down, and a stall has no commits. |

**Narrowed.** The node went by the earliest time that any server told, so one slow server outweighed any number of true ones. It now goes by the second latest.
`TestTwoTrueServersShowASteadyDelayThoughAThirdIsAsSlowAsTheNode` failed before. The cost is that two fast servers make it refuse, whatever the others say. One still cannot.

**What to do.** Keep the node's clock set, and those of its servers.

**Tests.** `TestASteadyDelayIsSeenThroughASlowClockWhereverSomethingCouldShowIt` and `TestASteadyDelayIsSeenThroughASlowClockThoughAllServersAreDown` are expected to fail in all these cases. They run the clock's model, and not real processes.
The clock is told nothing of a validator but its address, so a fix for a validator must also give the model its precommits.
