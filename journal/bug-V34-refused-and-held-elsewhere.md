# V34. A payment that one node refuses can take effect from another that had accepted it

**How it shows.** Found by an internal tester of [V30](bug-V30-stopped-below-its-peers-start.md)'s fix. A node says yes to two payments of one account, and is stopped or paused. The wallet sends both to another node.
The first empties the account, so the second gets code 5. The account is topped up, the first node comes back, and the second payment is saved. Promise 1.11 forbids that.

**What is fixed.** For a stop this was new, since V30's fix carried the mempool over one, for however long. Such a node now drops what it held if it has skipped blocks, or if any block since has a transaction that it did not hold.
`TestWhatAStoppedNodeHeldIsDroppedOnceTheChainHasTakenAnythingElse` failed before. Since [V41](bug-V41-a-successor-carried-over-a-stop.md) it also drops all but each account's first. **The cost** is that on a chain in use a stop again loses the yeses that no peer took, as [the node's page](../docs/reference/node.md) allows.

**What is left.** A node that was paused or cut off passes on what it holds before it has caught up, as on any chain. The same can follow a node's restarting itself, or from a fast node's log.
The code need not be for want of funds: a standard or stock node gives one for a sequence that is too high, and any node for a fee below its own price.

**Why no fix is whole.** A refusal is in no block. So a proposer that gets the payment from the returning node sees the same whether a third node has refused it or not, and where none has, that may be the only copy of a yes.
The refusing node cannot know of a copy on a node that is away. It could tell others what it refuses, but they would have to keep that for ever, and for any stranger.
A node could remember its own refusals for a while, which covers only a wallet whose node proposes next. That was not built.

**Test.** `TestAPeerThatWasAwayCannotBringWhatWasRefusedMeanwhile` is expected to fail.

**Fixed** by [giving a code only for what can never run](one-front-end.md). The proof above holds of the payment, but took the code as given: the refusal is now an error. `TestACodeIsOnlyForWhatCanNeverRun` and `TestCodeZeroIsKeptAfterATopUpAndNoCodeIsGivenMeanwhile` take the place of the marked test.
