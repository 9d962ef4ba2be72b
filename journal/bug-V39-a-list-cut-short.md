# V39. On stock IAVL, a list was cut short if its height was pruned meanwhile

Found by an internal tester of operators' settings.

**How it showed.** With 300,000 accounts and `pruning = "everything"`, REST counted 163,000 to 290,000 of them, with no error: 9 times in 10 on a standard node, and 7 in 8 on a fast one. The archive lists commitments by the same routes.

**Cause.** IAVL prunes with no regard for readers, and its iterator takes a node that is gone for the end of the list. [V32](bug-V32-a-prefix-at-a-height.md) looked afterwards only for a query of a store.

**Fix.** Every query of the state fails if, when it ends, the SDK's schedule has reached its height. The services for transactions and for the node are left alone, so that a broadcast never fails for it.

To ask IAVL afterwards would not do: it says that it has a version until it has deleted all of it. Nor does it always delete the root first, as after an import.

**Test.** `TestAListIsWholeOrRefusedIfItsHeightIsPrunedMeanwhile` and `TestAStoreIsNotReadAtAHeightThatIsDueToBePruned` failed before. `TestTheScheduleOfPruningIsTheSDKs` holds the rule against the SDK.

**Cost.** A query that outlasts `pruning-keep-recent` blocks may fail. A height that is due to be pruned is refused though it may still be there, as during a snapshot, or in an application's own store for queries.
