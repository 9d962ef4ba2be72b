# V178. The latest state was older if the chain sped up

**Found by** [an internal review](internal-review-29.md), which saw a latest state 3.7 s old where the manual allowed 3 s. One of [its two possible causes](a-shorter-path.md#a-latest-state-37-s-old) was fixed at once, and this was the other.

**Cause.** A node answered until its next block was 3 s overdue, by the pace of the last 16. If that block came sooner, as in a burst on fast nodes, a node that was cut off went on for the difference as well. The pace is a guess, and nobody signs it.

**Fix.** Two things show that the chain had no later block at some moment: the last block's commit, and a quorum's [pulses](late-blocks.md). An answer from the latest state now needs one of them from the last 3 s, and waits for that (`Tip.Fresh`). Validators pulse from 2 s after a block, however long their pause.

| Option | Verdict |
|---|---|
| Call the node behind from 3 s after each block | It would refuse for half of the time on a chain of 6 s blocks, and load balancers and heartbeats would see it come and go. That is why the bug was first left open. |
| Prove that no node can do better | There is no such proof, since a node can wait. |
| Apply the rule only where the validators run our node | It costs nothing, but behind stock validators the state would still be 3 s and a block's time old. |
| **Keep the node's standing as it was, and have each answer wait for proof** | Chosen. A clock that is 2 s fast keeps its margin too, since each block then still gives a second of proof. |

**Cost.** A full node of three validators was asked for the latest state ten times a second, for a minute. That is one run of each, on six busy cores with no steal. No query was refused.

| Validators | Pause | Queries that took over 50 ms, of 600 | The slowest |
|---|---|---|---|
| Ours | 1 s | 0 | 45 ms |
| Stock | 1 s | 0 | 18 ms |
| Ours | 6 s | 0 | 19 ms |
| Stock | 6 s | 304 | 3.3 s |

The last row cannot be bettered. Stock validators sign nothing between blocks, so for 3 s of each 6 a node hears just what it would if it were cut off from a chain that had gone on. Clients that name a height do not wait.

With a pause of over a second, validators now pulse in every pause, and those pulses reach strangers, as their votes do. A remote signer is asked to repeat its last signature once a second meanwhile. Neither cost was measured.

**What keeps the old rule.** `/status` and a lookup by hash name their height, and health checks must not wait. A simulation behind stock validators is answered only once the next block has come, so a node that is cut off answers none. To wait before it as well would outlast the 8.5 s that a query has.

**Tests.** `TestACutOffNodeServesNoStateThatMayBeOverThreeSecondsOld` runs on processes, with each kind of validator. `TestAnAnswerFromTheLatestStateWaitsForProofThatTheChainHasNotSpedUp` has the waiting.
The marked test, `TestTheLatestStateIsAtMostThreeSecondsOldThoughTheChainSpeedsUp`, asked for the node's standing, which has not changed. It now asks for what answers go by, and allows 3 s where it allowed 3.2.
