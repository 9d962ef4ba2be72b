# What a pass could hide

**Problem.** A run could pass with a restarted node stuck for good, with panics in its logs, or with clients told again and again to send later. A recovered panic
had already hidden a real bug: nodes that skipped block sync dropped every peer that asked them for a block.

| Question | Options | Chosen |
|---|---|---|
| Who must come back? | Every honest node; the last set's validators | The validators, since 4.7 rests on them. No promise covers the others, so they are only reported. |
| How soon? | A fixed time; for as long as it makes progress; by the size of the state | By the size. Progress cannot be seen between the last chunk and the first block. The price is that at 30 GB the time is 16 minutes, so in the target's scenario this is only a figure. |
| Does a panic fail the run? | Yes; no | No. A stock node on a corrupted disk is bound to panic, and no promise forbids it. It is printed above the verdict. [A fatal one now does](bug-U15-panic-left-the-verdict.md). |
| Is "send it again" a refusal? | Yes; no; count it apart | Apart, as `deferred`. The contract's `refused` is for a node that is caught up. |

Seen once, on two hosts of one machine: a restarted validator that was then frozen by hand failed the run, a line planted in the second host's log was
reported by the first, and cutting the new set off for 8 s at the handoff deferred 175 payments of 2,272 and refused none.

## A panic on a closed database

One random seed had a node panic with `leveldb: closed` as it stopped. CometBFT closes its stores without waiting for the goroutines that serve its peers, which
sleep for up to 2 s and then read a commit, and it gives no way to wait for them. So its `Close` now does nothing, the databases are closed last of all, and a goroutine that uses one
after that never returns. The cause was found by reading: that log was gone, and the panic was not reproduced in a running node.
