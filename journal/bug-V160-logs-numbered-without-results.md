# V160. A node that discards results numbers logs differently (open)

Found by the internal test of the EVM example, 9 January 2027 (evm5/5).

**How it showed.** A call follows a payment that failed outside the EVM. Its log has `transactionIndex` 1, but 0 by subscription and filter at a node with `discard_abci_responses`.

**Cause.** V141's fix numbers a log again from its block's results. Without those, `failuresShown.Subscribe` passes the stored number on. Before that fix, all nodes said 0.

**Open.** No fix was tried, for lack of time. The subscription could count a block's transactions as their events pass.

**Test.** `TestANodeThatDiscardsResultsNumbersLogsAsOthersDo`, marked as expected to fail. `make evm-test` runs it.
