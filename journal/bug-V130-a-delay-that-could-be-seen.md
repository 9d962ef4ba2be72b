# V130. A slow clock hides a steady delay that something could show (open)

**Found by** the internal test of the fixes to answers, 9 January 2027, by reading [V11](bug-V11-slow-clock-and-delay.md)'s proof. That holds for a node that is no validator and has no server, but the assumptions claimed it for all.

**How it shows.** A node's clock is slow, and its blocks come as late, by a slow link beyond an unmodified or lying peer. It calls its state the latest in two cases that the proof leaves out.
The error is at most what the clock is slow by, unless every server tells a still earlier time.

| Case | Cause | Why it is open |
|---|---|---|
| One server is true, and another is as slow as the node | Of the servers that answer, the node goes by the earliest time | It hears the same if its clock is true, its blocks are prompt, and one server is fast. Going by the latest time lets any one server silence it. That was tried, and fails `TestOneServersTimeNeitherExcusesADelayNorSilencesANodeBesideAnHonestOne`. A majority of three or more servers was not tried. |
| It is a validator with under a third of the power, and has no server | It does not use its own precommits as a round trip | Not tried. One that is so late is in no commit, but neither need a healthy one be whose signer is down, and a stall has no commits. |

**What to do.** Keep the node's clock set, and those of its servers.

**Test.** `TestASteadyDelayIsSeenThroughASlowClockWhereverSomethingCouldShowIt` is expected to fail in both cases. It runs the clock's model, and not real processes.
The clock is told nothing of a validator but its address, so a fix for that case must also give the model its precommits.
