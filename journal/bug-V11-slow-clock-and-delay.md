# V11. A slow clock hides a steady delay (fixed but for a limit)

**How it showed.** A node whose clock is 10 s behind the validators', and whose blocks all come 10 s late, sees blocks that come on time, and served that state as the latest. `TestASteadyDelayIsSeenThroughASlowClock` showed it.

**The cause.** While its blocks seemed recent, a node looked at nothing else.

**The first fix** uses three things that need no true clock, and no new message. Each test failed without its part.

| Where the delay is | What shows it | Test |
|---|---|---|
| On the node's own links, so that servers' answers are as late | A round trip, on the steady clock. The node asks for a block at an absurd height that encodes the moment, and any node's refusal names that height. Until some peer has answered within 3 s, the node goes by no block or call, and blames no clock | `TestASlowLinkIsSeenThroughASlowClockWithNoServer`, `TestOnlyAPromptAnswerIsAnEchoAndAStockNodeGivesOne` |
| Elsewhere, and a peer or a server is further on | Its proof, which is now asked for every 2 s. A node refuses once it has lacked a proven block for 3 s | `TestAPeerThatIsAheadIsAskedForProofThoughTheLastBlockSeemsRecent`, `TestANodeRefusesOnceItHasLackedAProvenBlockForLongThoughItsOwnSeemsRecent` |
| Before the servers too, but their clocks are true | Their time, if all tell a later one. That is unproven, so it lasts only while they repeat it, and is not passed on | `TestASteadyDelayIsSeenThroughASlowClock`, `TestANodeWhoseBlocksSeemRecentStillHeedsItsServersTime` |

No stranger can make a node refuse: any one peer's echo will do, and proof is signed. Peers' reports of their heights could not time the link. They are asked for every second, so on a slow link the answer to an old question passes for that to the last.

**What it costs.** A small request to each server every 2 s, and a line in a stock peer's log at each start, and for each block that comes late. A node whose servers all have fast clocks refuses until one is set.

## Among our own nodes

That left a node with a prompt peer that is as far behind, and no server that knows better. Each of two such nodes took the other's echo for a sign that all was well.

**The second fix** carries the round trip on to the validators. A node of ours answers the timed question with its distance from each validator, and the asker adds the round trip that it has just timed.
No two clocks are compared. A node speaks of the latest state, by a block or by calls, only while validators with a third of the power are within 4 s, since the chain cannot get ahead of them.

| What could go wrong | What is done | Test |
|---|---|---|
| Nodes behind a slow link tell each other an old distance, or have a small validator among them | A distance grows by a fifth of its age, and it takes a third of the power | `TestNodesBehindASlowLinkAreFarThoughNearEachOtherAndAValidator` |
| Several links are each a little slow | The round trips add up | `TestDelaysAddUpAlongTheWay` |
| At a handoff nobody has the new set's distances yet | The distance from the old set's third counts until it has faded | `TestADeepNetworkStaysNearThroughAHandoff` |
| Only stock nodes lead to the validators, or they are stock themselves | A stock node that is near will do | `TestAPeerOfOursTellsItsDistancesUnlessItIsBehindAndAStockPeerEndsTheWay` |
| A peer has quick links, and is behind for another reason | One that has lacked a proven block for 3 s tells no distance | The same |
| A stranger lies | The least distance counts, and only validators have a place | `TestAStrangerCanNeitherLengthenADistanceNorFillTheTable` |

`TestNodesThatAreFarFromTheValidatorsTogetherRefuseThoughTheirBlocksSeemRecent` runs real nodes, and failed before. It delays the questions and not the blocks, which is what a node with such a clock sees.
`TestAPeersSteadyDelayIsSeenThroughASlowClockWithNoServer` was the marked test. Its node is now told that the peer is far, and its first form lives on below.

**Not chosen.** Validators could sign answers to each node's questions. That is work for every stranger, and buys nothing while a stranger can pass for a stock node.
A validator's own precommit in the next block is a round trip too, but it may have taken the whole pause between blocks, and a stall has none.

**What it costs.** Each second, one question to each peer of ours, and an answer of 10 bytes for each validator. A node that is over 4 s of round trips from a third of the power refuses, even if its clock is true.
Each link on the way counts for up to 0.2 s more than its round trip. A node that has been far since it started takes no transactions.

**What is left among our own.** A distance outlives its link by up to 20 s. A delay that begins in that time is seen by the blocks' lateness, which [an old distance does not excuse](bug-V27-an-old-round-trip.md), unless a clock jumps by as much at that very moment.
A shorter life would have nodes refuse whenever a laden peer is slow to answer, and at a handoff.

## What no node can see

`TestAStockPeersSteadyDelayIsSeenThroughASlowClockWithNoServer` is expected to fail. There a stock node is near, and as far behind, and no server knows better. A stranger can pass for one, or tell a false distance, to the same effect. The error is at most what the clock is slow by.

Take a healthy network, and a copy of it in which the validators do everything 10 s earlier by true time, but with the same readings of their clocks, and their messages take 10 s longer to reach the node's peers.
The node's clock is 10 s behind theirs in the second, and it receives the same bytes at the same moments in both. Only a question that goes to the validators and back could tell the two apart.
A stock node passes on no question, and the validators' votes answer none. So behind stock nodes any rule either answers in both, or refuses for good in a healthy network.

## Strangers, and the limit that remains

Since [N3](bug-N3-distances.md)'s fix, no stranger's word counts for a node whose configured peers offer a way to the validators. `TestStrangersCannotMakeNodesThatAreFarSeemNear` shows that on real processes, and fails at f060093.
The distances and the servers' clocks both stay. What is left is no longer listed as a bug, for the reasons below. It takes all of these at once:

1. The node's clock is behind the validators', by *s*.
2. Its blocks have all come late by about the same time, ever since that was so. One prompt block would show it the validators' time.
3. No peer or server proves a later block, and not all of its `rpc_servers` tell a later time.
4. It cannot see the slow link, because that lies beyond a stock peer, or beyond strangers that are its only way, or because a configured peer lies.

**The error is at most *s*.** Assume that the validators' clocks do not go back, and that the node's servers, if it has any, do not all tell a time earlier than its own. The node takes the validators' time to be its own plus a lead.
The lead starts at 0, and under those assumptions never falls below that. The node answers only while the commit of its last block, or validators' calls, are at most *w* old by that reckoning, where *w* is 3 s, plus the chain's pace for a commit.
Those times are signed. Its reckoning is behind the validators' by at most *s*, so they are truly at most *w* + *s* old, against *w* for a node with a true clock.
`TestBehindAStockPeerADelayIsHiddenOnlyAsFarAsTheClockIsSlow` checks the bound at each delay up to a minute. It replaces the marked test, which asked for what the next paragraph rules out.

**No rule can do better.** Let the node's peers be unmodified CometBFT nodes, let it have no server, and let it not be a validator. Run A is healthy: all clocks are true, and all links are quick.
In run B every validator does just what it does in A, at the same reading of its clock, but *s* earlier in true time. Their clocks are thus *s* ahead of the node's. Each message from a validator to the node's peers takes *s* longer than in A.
The peers then get the same bytes at the same moments, provided that nothing which they send alters what the validators do. Their acknowledgements only steer gossip, so let the validators' side of the slow link send everything unasked in both runs.
By induction on its steps, the node has the same inputs at the same readings of both its clocks, and gives the same answers. If it ever answers in A, it gives in B a state that is *s* older. If it never does, it refuses for good on a healthy network.
Strangers can behave just as stock peers do, so the same holds for a node that has only strangers to go by.

**The one way out,** which the earlier argument overlooked, is that a stock node does pass on one kind of question: a transaction. A node could send one with a nonce, and time its return in a block.
But every node would need an account, and pay for a transaction every few seconds, or the chain would have to take free ones from anyone. And a transaction also takes *s* longer on a healthy chain with a backlog of *s*, so all such nodes would refuse just when the chain is busiest. It was not built.

So an operator has two cures, and either will do: a clock that is set, or `rpc_servers` that all answer, with true clocks.

## One server that is down

**Found** by listing the known bugs, January 2027. The servers' time counted only if all had told it, so one that was down hid the delay that the others showed.

**Fix.** The node goes by those that have answered in the last 15 s. `TestASteadyDelayIsSeenThroughASlowClockThoughASecondServerIsDown` was marked, and now passes.

**Cost.** A server with a fast clock makes the node refuse while it is the only one that answers.

**Tried and dropped:** keeping the last word once every server is silent. A server with a fast clock that then left for good, as old validators do, silenced the node until a restart, and `TestANodeAnswersAgainOnceItsOnlyServerStopsTellingALateTime` failed.
With no server the proof above applies, so that case is among the assumptions.
The proof covers neither a validator, nor a node with one slow server and one true one, nor one whose servers are all down. Those are [V130](bug-V130-a-delay-that-could-be-seen.md).
