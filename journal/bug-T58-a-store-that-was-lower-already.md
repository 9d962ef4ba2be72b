# T58. With an older snapshot restored, `rollback --hard` failed, and removed a block all the same

Found by an internal tester of [T56](bug-T56-a-refused-rollback.md)'s fix. A sole validator restored a snapshot from below its last block. Each try at `rollback --hard` then said that it had failed, and after five the chain stood five blocks lower, where its key could not sign.

**Cause.** The store was asked first only if it was above the height. One that was below refused afterwards, as under the SDK's command.

**Fix.** Such a store has nothing to undo, so it is left alone, and the command says that it has rolled back. The next start replays the blocks between.
To refuse would leave no way to remove a block that stops that replay.

**Test.** `TestAHardRollbackSucceedsWithAStoreThatIsLowerAlready` failed before.

**Cost.** None. Each run still removes one block, and now says so.
