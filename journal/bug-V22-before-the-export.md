# V22. After a restart from an export, earlier payments had never happened

Found by an internal tester of the operator's tools.

**How it showed.** On a chain that began again at height 10, a payment saved at 4 was `not found up to height 15`, and a search by hash was empty.

**Cause.** The heights below the genesis file's first were taken to be empty.

**Fix.** They count as pruned.

**Test.** `TestAChainThatBeganFromAnExportDeniesNoEarlierPaymentByAnyRoute` failed before.

**Cost.** Every node of a chain that begins above height 1, a shadow fork among them, answers as one that prunes: a search by hash for what is in neither its blocks nor its mempool is an error.
