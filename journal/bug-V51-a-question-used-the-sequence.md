# V51. On a standard node, `check_tx` used up the sequence

Found by an internal tester. It broke 6.5, 1.11 and D11, with no fault. A stock node does the same.

**How it showed.** A wallet asked `check_tx` about a payment, and then sent it to the same node. It got code 32, though nothing held that sequence. If it believed that and signed with the next one, it got a yes that was never saved.

**Cause.** The route went to BaseApp's `CheckTx`, which keeps the ante handler's writes until the next block, and the node noted the transaction as admitted.

**Fix.** Such a check runs on a branch of that state, which is thrown away. Nothing is noted, and the application's own mempool does not keep the transaction.

**What failed on the way.** The first fix took a transaction out of that mempool even if it had been waiting there, as one internal tester saw by reading. Another showed it on real nodes: in 2 of 4 runs a payment waited through three empty blocks. `TestAQuestionTakesNothingThatWaitsOutOfTheApplicationsMempool` showed it too.
With what waits left alone, that tester's script saw no empty block in 4 runs.

**Test.** `TestCheckTxLeavesNoTrace` failed before on standard nodes, with and without the SDK's mempool. The tester's script now gets the right answers.

**Cost.** `check_tx` can no longer be used to try a run of one account's transactions without sending them. It never could on a fast node.
