# T38. A rollback that was interrupted left stock IAVL unable to start

**How it showed.** Found by an internal tester of the node's core. `rollback` got SIGTERM half way. Every start then panicked with `wanted to load target 26 but only found up to 25`, and so did `rollback`.

**Cause.** The SDK rolls back store by store, and notes the height last. [T2](bug-T2-half-a-commit.md) looked only for a store that is above the noted height.

**Fix.** If CometBFT's state is below the noted height, and a store lacks that height, a start finishes the rollback. It needs no peer, since a whole chain may be rolling back. If a store lacks the earlier height too, that is damage.

**Test.** `TestARollbackThatIsInterruptedAnywhereIsFinished` takes what each write of a rollback leaves, and fails if that is left as it is.

**Cost.** IAVL's index, if it is on, is made again. `rollback` itself still cannot be run again before a start. One with `--hard` that ended before it had touched any store was [T60](bug-T60-a-killed-hard-rollback.md).
