# The old set's last block must outlive it

**Problem.** Old validators that die the instant they commit L are to cost only time. Many rehearsals had killed or stopped them about then, and
it held. Then one run of [the third review](independent-review-3.md) stalled for good. Two old nodes had committed L and said so, and the kill came
before their precommits had been gossiped. Every survivor had the block, and none had a quorum for it. A payment in L had been saved on a chain that could not go on.
The window is some tens of milliseconds. Probably executing L had usually covered it, by accident.

To see it every time, cut the old set off from the rest for 1.5 s from L−1, and kill it when it first speaks of L (`e2e/lastblock_test.go`).

| Option | Against it |
|---|---|
| Send L's precommits at once, without gossip's timers | Narrows the window. A slow link opens it again. |
| Sleep while committing L | A guess at how long is enough. The node holds consensus's lock then, so it can hear no peer say that it has the block, and serves none that lacks a part. |
| Tell clients of L only when L+1 has come | Adds a block to the wait that matters most |
| **Tell clients of L only when a peer of the new set has committed it** | Built. It holds back everything that the node would say, for that moment. |

The wait sits under the RPC's connections, so replies and events are covered alike, and consensus goes on meanwhile. While L is still being executed
the node simply does not show it, so the wait begins only when peers can be heard again. New nodes execute L at the same time, so it is short.

With that test's faults, the node before stalled for good, and this one passed twice of twice, with a slowest wait of 2.6 s.

**What it does not cover.** After 3 s the node speaks anyway, or a new set that is down would make the old one mute. A stock node does not wait. And a set
that dies before it has spoken may still take L with it, as it would any earlier block: then nothing in L was reported as saved, but the chain stalls until a
quorum of it returns. That is why an old validator is told to stay until L+1.

So this mends what clients are told, and **does not close the window**: cut off for 6 s and then killed for good, the old set still ends the chain. To close it, a precommit for L
would have to reach a new validator before any old node could count it. That is not built.

It also changes what a rehearsal sees. `handoff` comes when L is first *seen*, which is now once a new validator has it, so a kill at `handoff` no longer falls in the window. And the
reported gap from L to L+1 leaves out the wait: 1.16 s was reported where a cut-off old set made it 3.1. Payments' waits include it.
