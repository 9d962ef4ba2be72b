# C30. One endpoint could say that a handoff was near, for ever

Found by an internal tester of clients and connectors. One endpoint of two added a far handoff height to the history. A stranger's packets then spent 82 of a day's 100 million gas before any plan, and nothing was rescued at the real handoff.
The same lie kept a courier with a link's endpoint that hid a client, so that L was never delivered.

**Cause.** That a handoff was near, or had just been, was on one endpoint's word. It opened the budget, and stopped the turns among endpoints, lest a slow one be next.

**Fix.** The budget now goes by a *season* (`season.go`). Every endpoint is asked for the history. If all say that L is published or under an hour old, that is enough. If only some do, the changeover's record must be proven,
under a header that a linked chain's client would take. So one endpoint can neither begin the season nor hide it. A header alone would not do: with staking, most of them change the set.
The turns no longer stop for anything. One endpoint's word now only makes the courier look more often.

**Test.** `TestOneEndpointNeitherOpensNorClosesTheGasForAHandoff` and `TestAHandoffThatIsSaidToBeNearDoesNotEndTheEndpointsTurns` failed before.

**Cost.** One query of each of the chain's endpoints every 2 s. The season begins up to 2 s late, or about 30 s if endpoints hang, and goes by the courier's own clock. It lasts up to two minutes after an arming is called off.
A turn may now fall just before a handoff, where an endpoint that hangs costs its 10 s. As with [the balance](bug-C28-a-liar-on-each-chain.md), a liar that has a partner on a linked chain, or a stranger's false client as the oldest, can forge the proof: that was [C32](bug-C32-a-false-chains-handoff.md).
