# B112. One answer made a courier give up keeping a handoff's header

**Found by** two internal reviews, in January 2027. Behind a load balancer with one lagging node, 14 of 28 headers were never kept. A spare endpoint that answered `HandoffHeader` with an empty success did the same. Neither showed a risk.

**Cause.** The courier marked a header safe for good on any one word: a refusal that it took for a rival's success, any success of the query, an archive's copy, or a receipt. It also knew only the handoffs that the feed's endpoint listed, and was content with a thin commit.

**Fix.** The courier keeps a ledger for each endpoint, and asks each for itself. An endpoint's entry is settled only when it returns the header, with as full a commit as it has, or shows that no client can use it. That last question names a height, so a lagging node behind the same address fails instead of saying "not kept". A header that stays missing for 30 s is a risk.

**Weighed.** A proof from the module's store would settle it for all endpoints at once, but it needs a trusted header, and `trust` is optional. Leaving out chains whose nodes have an archive was the old rule. It raced with the archive's own write, and one endpoint's archive says nothing of the other nodes.

**Cost.** Each handoff costs one transaction on every kind of node. Each endpoint gets three queries every 30 s, and every 2 s while the set changes. An endpoint that denies a kept header, and passes the simulation, can make the courier pay again. The wait doubles after each payment, up to ten minutes, and the budget is apart from all others.

**Tests.** `TestAHeaderIsSentUntilTheModuleReturnsIt`, `TestNoEndpointCanKeepAHeaderFromTheModule`, `TestAThinCommitIsReplaced`, `TestAHandoffsHeaderThatNobodyHasIsARiskUntilItIsKept`.
