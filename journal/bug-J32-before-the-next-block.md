# J32. A node answers from a wrong execution until the next block is voted on

**Simulations are fixed** since 0.3.0: each, and each `check_tx`, waits until its state is vouched for. The guess at whether a quorum still signs is deleted, and with it [V128](bug-V128-a-quorum-that-had-gone.md)'s fix. Events stay open, by the proof [below](#what-is-still-open).

That costs a block behind unmodified nodes. With a pause of 2 s between blocks, the median of 15 simulations in a row rose from 5 ms to 1.8 s beside an unmodified validator. Beside one of ours it was 9 ms and 11 ms. That is one run, on a host with much steal.
So a relayer that simulates sends one transaction a block there. Where blocks take over 8 s, a simulation that comes early in one is refused.

**How it shows.** Found by an internal review of [J27](bug-J27-a-refuted-node.md)'s fix. A node that has executed a block wrongly gives wrong results and balances for that height until the next block is voted on, and for a few seconds more in block sync. If the chain stalls there, so long does it last.

**Cause.** A block's app hash and results are in the next header. Until then nothing that is signed says what they are.

**What was tried.** J27 cut this from for ever to the first quorum of prevotes. Then a gate was built, which held a block's results, its transactions, and queries that name its height, until the node had the next block.
It was run on real nodes, in two forms, which differ in what they do when that block is 3 s overdue.

| Then it | A wrong node, while the chain moves | A wrong node, in a stall | A right node, asked at its last height while no block comes |
|---|---|---|---|
| (No gate) | Calls a saved payment failed | The same | Answers |
| Refuses | Says nothing false | Says nothing false | **Refuses**, and so fails `TestAQueryAtAGivenHeightIsAnsweredOverGRPCWhileTheNodeIsCatchingUp` |
| Answers | Says nothing false | **Calls it failed** | Answers late |

Neither was kept. The first breaks the promise that a query at a given height is always answered, by which tools read a stalled chain.
The second delays every such answer of every right node by a block, and leaves the bug in a stall. Neither covered subscriptions or queries of the latest state, which would each have to wait for a block too.

**Why no fix is whole.** Let a node commit block H, and let it then hear from nobody. In one world the validators go on to make of H what the node did. In another they make something else of it, since their binary differs from the node's in a case that H is the first to meet.
The node has the same binary, disk and messages in both, for votes at H sign the block and not its outcome. So it does the same in both. If it answers a query at H, it is wrong in the second. If it does not, it breaks that promise in the first.
No new message helps, such as validators' signatures on the outcome, since the cut can come before it. Nor does executing H twice, or checking the disk, since nothing in the node differs between the two.

**What to do.** Wait for the next block before acting on an answer, as a light client does.

**Test.** `TestANodeDoesNotAnswerFromAWrongExecutionBeforeTheNextBlock` is expected to fail.

**Fixed** by [serving only what is vouched for](vouched-height.md). That test now passes, and so does `TestInAStallOnlyANodeThatExecutedTheLastBlockRightlyServesIt`. Both fail at f060093.
The promise that was given up is an answer at the node's last height while no quorum has signed its outcome.

## Updates and simulations

**Found** by listing the known bugs, January 2027. A node that returned a validator of its own, with a true state, had that block vouched for and served it. Simulations and `check_tx` answered from any wrong state.

**Fix.** The signed text has a line for a block's validator updates, and one for its parameters if they change. Other blocks' text is 0.2.0's, so mixed sets go on vouching for those.
A simulation or `check_tx` still runs on the newest state, and its answer then waits until that is vouched for.

**Tests.** `TestNothingIsAnsweredFromABlockWhoseUpdatesAreWrong`, on real processes, failed in all three ways before. `TestValidatorsSignABlocksUpdatesIfItHasAny` holds the text.

**Cost.** While 0.2.0 has a third of the power, a block with updates is served one block later, and in a stall not at all. A simulation just after a block waits for its quorum.

## What is still open

**Events and logs.** The signature was made to cover the whole of `FinalizeBlock`'s response, and run on real processes. The node with a false event found no quorum, and served that event a block later, on the next header.
It has to: with unmodified validators, and for every block that it gets by block sync, that header is all there is. A node with a false event there receives the same bytes as one whose validators all have that event.

Where a quorum of our validators signs other events, a node could stop or refuse. That was not built, since events are no part of consensus. `--trace` changes logs, and a patch release may change events.
The first nodes to take such a release would all stop, so it could never be rolled out. The same goes for the parameters that no header covers, once the next has come.

**Simulations behind unmodified nodes** do not wait, if no quorum has signed any of the last four outcomes, or [one has since gone unsigned for a second](bug-V128-a-quorum-that-had-gone.md). Each would take a whole block, and a relayer, which simulates its transactions one after another, would send one for each block.

**The marked tests** are `TestBehindAStockValidatorNoSimulationUsesAWrongState` and `TestANodeServesNoResultThatTheValidatorsDoNotHave`.
The second compares whole answers, after a false event of a block, one of a transaction, a false log and a false parameter. It replaces one that compared only the signed texts, which the failed attempt would have passed.
