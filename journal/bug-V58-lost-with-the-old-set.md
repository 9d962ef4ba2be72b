# V58. A backlog from before the gate opened vanished with the old set

Found by [an internal review](internal-review-23.md), as K4-1, and run by the internal test of transactions, January 2027 (transactions/known-K4-1).

**How it showed.** Two old validators gave code 0 to 199 payments, of which a block held three. The new ones had small mempools, and did not list the old. Once those were killed, 90 to 99 were lost.

**Cause.** Only a listed peer could put a transaction on a new validator's disk, and a stranger could store nothing on a node whose mempool was full.

**Fix.** Near a handoff, every node copies what it has promised, and what has waited for 2 s, to every peer. A peer with no room in its mempool stores it as `Unchecked`. New validators spread too, or their silence would show them. During a plan, a node whose promises have waited for three blocks takes the handoff to be near: it spreads, and adds no yes that rests on old nodes alone. So does one that has yet to hear from its application.

**Test.** `TestNoCodeZeroIsLostInASeededModel` loses payments without the copies. The first run of the script afterwards had 121 waiting when the old set went, and lost none.

**Cost.** For a little over a minute, most transactions cross each connection once more, and are written on every node. Behind a backlog in a plan, answers wait for the block.

**Not built.** To call all of a plan near. The script's payments are accepted before the plan is approved, so it would not have saved them, and [Hermes would all but stop](what-code-0-waits-for.md) for days. To hold the gate for old yeses: the chain cannot see them, and a word that could hold it would let the old set keep the chain.

**Still open.** Copies reach only nodes of ours, and an unchecked one goes no further. If all of those are killed with the old set before `may_leave`, the payment is lost. `TestAYesFromBeforeAHandoffOutlivesOldNodesThatHaveNoOtherPeerOfOurs` is marked.
