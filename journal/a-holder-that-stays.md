# Around a handoff, code 0 rests on a node that stays

**Problem.** In the outside checker's `orphans`, [20 and 39 transactions that had got code 0 were lost](internal-review-21.md). Each was on two disks, both of old nodes, and the old set then died for good.
That was within the promise, which covers the loss of one node. But the old set's leaving together is what the product is for. A node kept asking the peer that had last given a receipt, whichever set that was in.

**What was built.** From the arming of the gate until a minute after L+1, a node that is not in the new set gives code 0 only for a block, or for a *lasting* receipt, which only a new validator gives.
The account's earlier transactions need one too. What a node owed before is offered again for such a receipt. A released validator keeps to this for ten minutes.
During a plan, so does any node that may be behind, since the gate may have been armed without its knowing.

| Option | Why not |
|---|---|
| Old validators give no receipts once the gate is armed | Any stranger could then tell them from full nodes, by asking. And two sentries of old validators leave just as those do. |
| Each receipt says whether its giver stays | It would show strangers the new validators, just when an attack would halt the chain. So a lasting receipt goes only to a listed peer. To anyone else every node is silent alike, and stores nothing. |
| Every node waits for the block | It is the simplest, and is what happens where no new validator lists a node. But new validators' own clients would slow down for nothing, [Hermes above all](what-code-0-waits-for.md). |
| The rule holds for all of a plan | A plan can last for days, and has no new set at first. |

**Costs.** For a little over a minute, a full node that no new validator lists answers with the block. It sends each request to all its configured peers, since only an answer shows which stay.
During a plan, a stalled chain gives errors that say "kept" where it gave code 0.

**What is still not covered.** What two old nodes accepted before the gate was armed, if it still waits when they die, no new validator lists either, and every new node loses its memory. The gate does not open into a backlog, and stays armed for 3 s at least.

`TestAroundAHandoffNoYesRestsOnOldNodesAlone` and `TestAStrangerCannotTellANewValidatorByItsReceipts` both fail with the rule taken out.

`orphans` then lost none of 2,249 yeses on standard nodes, and none of 1,624 on fast ones, in one run each. **The checker failed the fast run on another count:** one packet "was refunded before its deadline".
That rule needs the checker itself to have seen the far chain's block within 2 s, and it ran up to 1.4 s late on a crowded machine. The rehearsal's audit passed. The record had been deleted, so the cause is not shown.
