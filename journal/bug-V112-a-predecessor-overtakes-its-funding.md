# V112. A batch's predecessor overtakes its own funding

**Found by** the internal test of the fixes for transactions, 9 January. The fix of [V101](bug-V101-a-batch-lost-its-order.md) made it.

**How it showed.** A batch listed A's sequence 1, a payment that funds A, and A's sequence 0, which spends those funds. That one ran first, and failed. An unmodified node refuses the first, and runs the other two as they were sent.

**Cause.** A predecessor was brought forward past other accounts' transactions. The sort by sequence, after a wait of 2 s, had the same fault: a gap that was never filled reordered the rest of its batch.

**Fix.** What an unmodified node would take keeps its order, and an early transaction is put off until after its predecessor. After 2 s, only the early ones are sorted, behind the rest.
Putting off alone would break V101's case, where the early one is the funding. So predecessors are still brought forward where that can take no funds away: the batch has only the bank's `MsgSend`, and none would overtake a payment to its signer.

**Test.** `TestAPredecessorThatIsBroughtForwardStaysAfterItsFunding` failed before. So did all three cases of `TestWhatIsInTurnKeepsItsOrderInABatchThatHasAGap`, which CometBFT's mempool passed.

**Cost.** A batch with a gap costs up to one read of an account for each signature. In a batch with any other message, what an early transaction funds may run before it and fail, as it does on an unmodified node.
