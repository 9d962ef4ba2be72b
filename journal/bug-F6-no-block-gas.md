# F6. A proposer could erase every accepted transaction, where gas is limited

**How it showed.** It spent the block's gas, and put each account's first transaction after that. Those failed without using a sequence, and every pool dropped them, with all that followed.

**Cause.** The pool took any failure but a wrong sequence for a verdict.

**Fix.** A transaction whose sequence the state shows to be unused stays if BaseApp never looked at it, or if the block had it ahead of its turn: there it can fail in many ways before its sequence is looked at.
What fails in its turn always goes. So there is no count of tries, which a proposer could use up.

**On the way.** The first fix kept what was not first in its line if it passed a check on the new state. That was wrong both ways. A proposer could still erase a payment that relied on its predecessor for its key, by leaving that one out.
And in an honest block, a payment that failed for its fee stayed if a later transaction topped up the account, though its wallet was told that it had failed.

**Tests.** `TestAProposerCannotLoseAPaymentByLeavingItNoBlockGas`, `TestAProposerCannotLoseAPaymentThatRunsOutOfGasOnlyAheadOfItsTurn`,
`TestAProposerCannotLoseAPaymentByLeavingOutItsPredecessor`, `TestAPaymentThatFailsInItsTurnIsNotTriedAgain`.

**Cost.** A wallet that looks in between sees the failure, and later the success, unless it asks a node that holds the transaction ([V49](bug-V49-failed-and-still-waiting.md)). No mempool can stop a proposer from leaving a transaction just enough gas to use its sequence.
