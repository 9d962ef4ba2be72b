# V160. A node that discards results numbers logs differently

Found by the internal test of the EVM example, 9 January 2027 (evm5/5).

**How it showed.** A call follows a payment that failed outside the EVM. Its log has `transactionIndex` 1, but 0 by subscription and filter at a node with `discard_abci_responses`.

**Cause.** V141's fix numbers a log again from its block's results. Without those, `failuresShown.Subscribe` passes the stored number on. Before that fix, all nodes said 0.

**Fix.** The subscription listens to every transaction, counts the Ethereum ones of each block, and applies the server's query itself. It no longer reads results, on any node. If it begins amid a block's events it leaves the rest of them out, since that block was committed earlier.

**Test.** `TestANodeThatDiscardsResultsNumbersLogsAsOthersDo`.

**Cost.** The events of Cosmos transactions pass through the subscription's queue too.
