# T56. A `rollback --hard` that the store refused had already removed the block

Found by an internal tester of operators' commands. Just after `convert-store` or `snapshots restore`, `rollback --hard` failed, and the node then counted as damaged. A sole validator was down until a backup was restored.

**Cause.** The SDK's command rolls CometBFT back and removes the block before it asks the store. If that lacks the height, the application is left above the last block.

**Fix.** With `--hard`, the command asks the store first, and changes nothing if any part of it lacks the height. Without `--hard` it is still the SDK's: the block stays, so a refusal does no harm.

**Tests.** `TestAHardRollbackThatTheStoreWouldRefuseRemovesNothing` failed before. `TestStockIAVLCannotRollBackBelowAnyOfItsStores` has the other kind of store.

**Cost.** The new binary's `rollback --hard` of an upgrade that added a store, which used to fail part of the way through, now does nothing. The former binary [can roll it back](bug-T54-stores-that-a-rollback-passed-over.md).
