# K4-16. Anyone could spoil a round in every 100 blocks

**Found by** [an internal review](internal-review-7.md#what-is-left).

**How it showed.** An account sends a vote and a payment, and can pay either fee but not both. If `ProcessProposal` runs the ante handler, the block that has them is rejected.

**Cause.** The pool checked whole proposals only for 100 blocks after a rejection.

**Fix.** The wiring notes when the ante handler runs for `ProcessProposal`. From then on the pool checks every proposal. A process learns that from the first proposal with a transaction that it judges.

**Test.** `TestNobodyCanSpoilARoundOfAChainWhoseProposalsMeetTheAnteHandler` fails without it.

**Cost.** On such a chain a proposer runs the ante handler once more for each transaction, as with the SDK's own mempools.

**Not built.** To stay wary for good after any rejection, since one proposer could then slow every chain. To be wary of any handler that is not the SDK's default, since most only check vote extensions.
