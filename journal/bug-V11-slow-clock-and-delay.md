# V11. A slow clock hides a steady delay

**How it showed.** A node whose clock is 10 s behind the validators', and whose blocks all come 10 s late, sees blocks that come on time, and served that state as the latest. `TestASteadyDelayIsSeenThroughASlowClock` showed it.

**The cause.** While its blocks seemed recent, a node looked at nothing else.

**The fix** uses three things that need no true clock, and no new message. Each test failed without its part.

| Where the delay is | What shows it | Test |
|---|---|---|
| On the node's own links, so that servers' answers are as late | A round trip, on the steady clock. The node asks for a block at an absurd height that encodes the moment, and any node's refusal names that height. Until some peer has answered within 3 s, the node goes by no block or call, and blames no clock | `TestASlowLinkIsSeenThroughASlowClockWithNoServer`, `TestOnlyAPromptAnswerIsAnEchoAndAStockNodeGivesOne` |
| Elsewhere, and a peer or a server is further on | Its proof, which is now asked for every 2 s. A node refuses once it has lacked a proven block for 3 s | `TestAPeerThatIsAheadIsAskedForProofThoughTheLastBlockSeemsRecent`, `TestANodeRefusesOnceItHasLackedAProvenBlockForLongThoughItsOwnSeemsRecent` |
| Before the servers too, but their clocks are true | Their time, if all tell a later one. That is unproven, so it lasts only while they repeat it, and is not passed on | `TestASteadyDelayIsSeenThroughASlowClock`, `TestANodeWhoseBlocksSeemRecentStillHeedsItsServersTime` |

No stranger can make a node refuse: any one peer's echo will do, and proof is signed. Peers' reports of their heights could not time the link. They are asked for every second, so on a slow link the answer to an old question passes for that to the last.

**What it costs.** A small request to each server every 2 s, and a line in a stock peer's log at each start, and for each block that comes late. A node whose servers all have fast clocks refuses until one is set.

## What no node can see

`TestAPeersSteadyDelayIsSeenThroughASlowClockWithNoServer` is expected to fail. There the node has a prompt peer that is as far behind, and no server that knows better. The error is at most what the clock is slow by.

Take a healthy network, and a copy of it in which the validators do everything 10 s earlier by true time, but with the same readings of their clocks, and their messages take 10 s longer to reach the node's peers.
The node's clock is 10 s behind theirs in the second, and it receives the same bytes at the same moments in both. Only a question that goes to the validators and back could tell the two apart.
A stock node passes on no question, and the validators' votes answer none. So behind stock nodes any rule either answers in both, or refuses for good in a healthy network.

Among our own nodes, the roll call could carry such a question. Every validator would then sign answers all the time, for every node that starts, strangers' too. That was not built.
