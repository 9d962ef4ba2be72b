# U5. Only one node had to serve header L

**How it showed.** Three of four new nodes could refuse header L, or hang, and 2.7 passed. A block missing from the middle of a store left no entry.

**Cause.** A node was judged only if it refused while calling itself ready. CometBFT answers `/block` for a hole with no error, which the survey took for nothing to record.

**Fix.** Every honest node at the tip, but a stock one, must serve both sides of each L after the drain, and the drain waits until each is ready. The survey tries three times before it takes a node for silent,
and records an answer with no block as unserved. [The audit's page](../lab/audit/README.md#where-a-live-check-is-excused) has the excuses, each of which is listed as unchecked.

**Tests.** `TestEveryNewNodeAtTheTipMustServeTheCrossing`, `TestABlockThatANodeHasLostIsRecordedAsUnserved`.

**Cost.** The drain may be longer, and a node that is paused for good holds the survey for 30 s instead of 10.
