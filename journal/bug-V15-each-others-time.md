# V15. Nodes that were each other's servers kept a lead that was gone

**How it showed.** Found by an internal review of [V10](bug-V10-steady-delay.md)'s fix, and shown in a test. Two nodes whose clocks were 25 s slow named only each other as `rpc_servers`. Once the clocks were set, both refused until one was restarted.
It is the same if the validators' clocks were fast, and are set during a stall or a cut. A stall or a cut alone does not do it.

**The cause.** Each node had learned that the validators' time was 25 s ahead, and told that time. Each would blame its clock only as far as its server told an earlier one.

**The fix.** A node whose blocks come steadily late, though [a third of the power is near](bug-V11-slow-clock-and-delay.md#among-our-own-nodes), tells no time later than its own clock's. Both answer again within about 20 s.

**What it costs.** Behind stock nodes they still refuse, since a delay that has just begun looks the same there. Restart one of the two.
A stranger's false distance can have such a pair take a delay for their slow clocks, as a node with no server does.

**The test** is `TestNodesThatAreEachOthersServersAnswerAgainOnceTheClocksAgree`.
