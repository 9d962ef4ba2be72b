# V15. Nodes that were each other's servers kept a lead that was gone

**Fixed** since 0.3.0: [no server's time binds a node whose clock is synchronised](the-latest-clock.md), so the pair answers again. A node whose clock is stepped by hand, and which has no round trip to the validators, refuses by design until it restarts. The rest of this entry is of 0.3.0.

**How it showed.** Found by an internal review of [V10](bug-V10-steady-delay.md)'s fix, and shown in a test. Two nodes whose clocks were 25 s slow named only each other as `rpc_servers`. Once the clocks were set, both refused until one was restarted.
It is the same if the validators' clocks were fast, and are set during a stall or a cut. A stall or a cut alone does not do it.

**The cause.** Each node had learned that the validators' time was 25 s ahead, and told that time. Each would blame its clock only as far as its server told an earlier one.

**A fix that was taken out.** A node whose blocks came steadily late, though [a third of the power was near](bug-V11-slow-clock-and-delay.md#among-our-own-nodes), told no time later than its own clock's.
But distances are unsigned. An internal tester put such a pair, with slow clocks, behind a delay of 6 s, and had a stranger tell one of them that a third was near.
Each then told its own slow time, and gave up its true lead on the other's word. Both served a state up to 8.8 s old as the latest, for good. That is worse than a refusal.
`TestNodesThatAreEachOthersServersTakeNoDelayForTheirSlowClocksOnAPeersWord` keeps it out.

**A second attempt** went by no peer's word. A node that saw its wall clock step ahead of its steady clock gave up as much of its lead. In the tests' model of two such nodes, both then answered again once their clocks were set.
But a machine that is suspended and resumed shows the same step, with its clock as slow as before. When both were suspended for 10 s, and a delay of 10 s began that a stranger or a stock peer hid, one served the late state as the latest. Without the change both refused.
So that was not kept either. Nor could it have helped where the validators' clocks are the ones that are set.

**Not chosen.** Only distances that came by listed peers all the way could count. That takes a second table and a new format, and would trust the lists of nodes that the operator has never named.

**What to do.** Restart one of the two, or give one a server that does not name it back.

**The test,** which is expected to fail, is `TestNodesThatAreEachOthersServersAnswerAgainOnceTheClocksAgree`.

**Fixed** by restoring the first fix, now that [distances come only from configured peers](bug-N3-distances.md). It is narrower than it was: the distance to a third must have been measured since the blocks became late,
and the node tells its lead again if they get 2 s later still. `TestNodesThatAreEachOthersServersAnswerAgainOnceTheValidatorsClocksAreSet` runs real processes, and fails at f060093.
A pair that has no configured way to a third of the power still refuses until one is restarted. It sees just what the pair behind a hidden delay does, [as V11 shows](bug-V11-slow-clock-and-delay.md#strangers-and-the-limit-that-remains), and a refusal is the lesser harm.

**Still open** for that pair, and marked by `TestNodesThatAreEachOthersServersAnswerAgainWithNoWayToAThird`. Its nodes get the same inputs as those of
`TestNodesThatAreEachOthersServersTakeNoDelayForTheirSlowClocksOnAPeersWord`, but for the size of the step: blocks that all come late from one moment on. One test wants an answer and the other forbids it, and both attempts above broke the second.
