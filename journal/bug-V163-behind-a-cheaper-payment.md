# V163. A fast node judged a payment behind cheaper ones by the wrong balance

**The fix was replaced after 0.3.0** by [a running sum of fees](one-pipeline.md). The gas is now reckoned for the whole balance, which costs the most. The test is `TestWhatIsAdmittedHasTheGasForTheAnteHandlerWhateverEarlierFeesWere`.

**Found by** an internal review of the changed tests, 9 January.

**How it showed.** In `FuzzTypedExecution`'s seed 77, the typed check admitted a payment for which the SDK runs out of gas if those before it are free. So a fast node could give code 0 where a standard one refuses. That was inferred, and not run on a node.

**Cause.** The typed check takes an account's earlier payments to have the same fee. The pool kept it only from those behind a higher fee. A lower one leaves a larger balance, which can cost more gas.

**Fix.** A payment behind any other fee gets the full check.

**Test.** `TestAPaymentBehindAnyOtherFeeIsLeftToAFullCheck`.

**Cost.** An account that raises its fee while payments wait gets the slower check until they have run. It was not measured.
