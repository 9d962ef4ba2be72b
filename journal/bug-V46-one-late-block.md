# V46. One late block ended a stopping node's handing on, and a stall still does

Found by [a check of the promises from outside](internal-review-18.md). It broke D19, 4.2 and 5.4.

**How it showed.** In `full-mempools.toml`, an old validator said that it might leave, gave a yes, and was stopped 1.7 s later. One new validator was restarting, so that height took a second round. The node was gone in 0.3 s, and the payment is in no block.
With one new validator of four down as the old set left, 16 yeses were lost, and with all up none was: one run each, at twice the load that the blocks hold.

**Cause.** [V6's fix](bug-V6-nothing-passed-on.md) stopped waiting once a block was overdue, and one absent proposer makes it so. Its one sending went to full peers, which dropped it.

**Fix.**

- A late block is waited for. Only a node whose application has refused a block, as at an upgrade or at `halt-height`, goes at once.
- 8 s were too few: they held four blocks. A node that the chain has released may never come back, so each block gives it another 8 s, up to a minute.
  Meanwhile it checks its oldest transactions as if they were new, so as not to stay for a relay that has expired.
- `carried-txs` is written as the stop begins too, so a supervisor that kills the node meanwhile does not lose it.

| Every run, with one new validator down | Yeses lost |
|---|---|
| Before | 16, 9 |
| Waiting out the 8 s | 1 |
| The fix | 0, 0 |

A fast node does not have the fault: it says yes only with the block, unless `share-wait` is 0, which promises nothing. That is from reading the code.

**Cost.** A standard node that holds a transaction takes 8 s to stop in a stall, or when it is cut off. After a handoff, one that is in no set takes up to a minute behind a backlog, or for a transaction that no proposer takes.

**What is left.** A yes still leaves with a node that never comes back, if its peers are full or out of reach until it goes: after 8 s with no block, after the minute, or when it is killed.
A stop has to end some time. The node could give no yes once it may leave, but that is true for good of every node outside the set, and those are the ones that serve wallets. It cannot see whether its peers have room.

**Tests.** `TestOneLateBlockDoesNotEndTheHandingOn`, `TestANodeThatMayLeaveHandsOnForAsLongAsBlocksCome`, `TestANodeThatHasHaltedForAnUpgradeWaitsForNoBlock` and
`TestAStandardNodeThatIsKilledWhileItHandsOnOffersItsPaymentsAtItsNextStart` each failed without their part. `TestANodeThatMayLeaveTakesNoYesAwayInAStall` is expected to fail.

**Fixed** by [custody at two nodes](one-front-end.md). Code 0 now waits for a peer's receipt, and a node that is stopped hands what it owes to one that stays, full or not. `TestCodeZeroOutlivesBothItsNodesIfTheyAreStopped` takes the place of the marked test.
