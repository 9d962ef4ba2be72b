# F6. A proposer could erase every accepted transaction, where gas is limited

**How it showed.** It spent the block's gas, and put each account's first transaction after that. Those failed without using a sequence, and every pool dropped them, with all that followed.

**Cause.** The pool took any failure but a wrong sequence for a verdict.

**Fix.** A transaction whose sequence the state shows to be unused stays if BaseApp never looked at it. If it was not first in its line, it also stays if it failed for its sequence, or passes a check on the new state:
ahead of its turn it can run out of gas before its sequence is looked at. What fails when it is first always goes. So there is no count of tries, which a proposer could use up.

**Tests.** `TestAProposerCannotLoseAPaymentByLeavingItNoBlockGas`, `TestAProposerCannotLoseAPaymentThatRunsOutOfGasOnlyAheadOfItsTurn`.

**Cost.** A wallet that looks in between sees the failure, and later the success. No mempool can stop a proposer from leaving a transaction just enough gas to use its sequence.
