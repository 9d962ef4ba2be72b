# V95. A restarted EVM node said that a transfer "exceeds block gas limit"

Found by the internal test of other chains and their clients, 9 January 2027 (clients/7).

**How it showed.** For two blocks after a start, and so throughout a stall, cosmos/evm v0.7 said that of 21,000 gas. v0.6 said `method handler crashed`, also for a balance at a past height.

**Cause.** The pool has an empty header until it has heard of two blocks, and the server asked it before any gate of ours. v0.6 sets its globals only in a block.

**Fix.** A call waits up to 15 s for the pool to have a header, and then says `catching up`. Until then `CheckTx` answers as a full mempool does. On v0.6 the globals are set before the server starts.

**Test.** `TestANodeThatRestartsInAStallGivesNoFalseVerdict`, on real nodes.

**Cost.** That wait.
