# V58. A backlog from before the gate opened vanished with the old set

**Closed after 0.3.0,** by [deleting the mechanism](code-0-means-committed.md). Code 0 now comes only with the block, so no set can take one away. `TestCodeZeroComesOnlyWithTheBlockByEveryWay` shows that. What follows describes 0.3.0.

Found by [an internal review](internal-review-23.md), as K4-1, and run by the internal test of transactions, January 2027 (transactions/known-K4-1).

**How it showed.** Two old validators gave code 0 to 199 payments, of which a block held three. The new ones had small mempools, and did not list the old. Once those were killed, 90 to 99 were lost.

**Cause.** Only a listed peer could put a transaction on a new validator's disk, and a stranger could store nothing on a node whose mempool was full.

**Fix.** Near a handoff, every node copies what it has promised, and what has waited for 2 s, to every peer. A peer with no room in its mempool stores it as `Unchecked`. New validators spread too, or their silence would show them. During a plan, a node whose promises have waited for three blocks takes the handoff to be near: it spreads, and adds no yes that rests on old nodes alone. So does one that has yet to hear from its application.

**Test.** `TestNoCodeZeroIsLostInASeededModel` loses payments without the copies. The first run of the script afterwards had 121 waiting when the old set went, and lost none.

**Cost.** For a little over a minute, most transactions cross each connection once more, and are written on every node. Behind a backlog in a plan, answers wait for the block.

**Not built.** To call all of a plan near. The script's payments are accepted before the plan is approved, so it would not have saved them, and [Hermes would all but stop](what-code-0-waits-for.md) for days. To hold the gate for old yeses: the chain cannot see them, and a word that could hold it would let the old set keep the chain.

## Behind unmodified sentries

Copies reach only nodes of ours. With the same script, and an unmodified sentry that was killed with the old validators, 113 of 199 were lost. The sentry had sent them all, and the new validators had dropped them for want of room.

**Fix.** What an unmodified peer sends, and finds no room, is stored too, as `Spilled`, with [what follows it](bug-V80-two-gaps-in-spilling.md). That holds at all times, since such a peer sends each transaction once, perhaps before there is a plan. The script then had 121 waiting, and lost none.

**Test.** `TestCodeZeroOutlivesItsHoldersAndTheirUnmodifiedSentry` fails without it, with either mempool.

**Cost.** A full node with unmodified peers writes their excess to its disk, up to twice its mempool's `size`, and offers it after each block.

**Not built.** To hang up on such peers as the gate opens, so that they send again: that cuts a new validator's link when it is most needed. To pass on unchecked copies: a stranger's junk would then go round under honest senders' addresses, and take their room.

**Still open.** A sentry with no room drops the payment if it is unmodified, and passes nothing on if it is ours and has configured no holder. If it is killed with the holders before `may_leave`, no node that is left ever had the bytes. Only a wait for every block could prevent that, since the code 0 can precede the plan. `TestAYesFromBeforeAHandoffOutlivesOldNodesThatHaveNoOtherPeerOfOurs` is marked.

**Why no fix is possible behind an unmodified sentry.** Take two runs that are the same until the receipt has come, before any plan. The node gives code 0 before the block in both or in neither, and neither is `broadcast-waits-for = "block"`. In the second a plan follows, and the sentry stays full until it is killed with the holders. The nodes that are left have then seen just what they would have if nobody had paid. They cannot make up the signature, and a gate that waited for the holders' word would wait for ever on an old set that has gone.

**Built, and dropped, for a sentry of ours.** Near a handoff it passed on its `Unchecked` copies, as secondhand. With three real front ends on modelled links, the new validator then got the payment. But a stranger's junk filled the new validator's room under an honest node's address, and a code 0 that this node gave 5 s later found none. Without the change that copy arrived. So it traded this loss for one that any stranger can cause. Room of their own for such copies was not built: a stranger could fill that too, so it would only narrow the loss.

**An internal reader accepted this only in part,** on 9 January: behind unmodified sentries, and while code 0 comes before the block. Not built: separate room for relayed copies at our own sentries.
