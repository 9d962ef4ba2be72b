# T2. A kill within a commit left stock IAVL unusable

**How it showed.** A node that was killed between two of IAVL's writes panicked at every start with `version does not exist`. With IAVL's index on, it could compute a wrong app hash.

**Cause.** IAVL writes a version in parts of 100 KB, its index first and its root last. It takes any node for a whole version, and believes an index that is half new.

**Fix.** When the block store is ahead of the application, the node deletes the nodes of a next version that has no root. If there are none, it reads the index for a later value, and compares its count of keys with the tree's, since a deletion leaves no other trace. Either finding has IAVL make that store's index again. A version that is whole is left alone.

**Tests.** `TestANodeOnStockIAVLThatIsKilledAnywhereInACommitStartsAgain`, `TestStockIAVLExecutesABlockAgainAfterAKillAnywhereInItsCommit`, `TestOnlyAnIndexThatHasLostKeysIsMadeAgain`.

**Cost.** With `iavl-disable-fastnode = false`, a start after a kill in mid-block reads every index once, and may rebuild one. That was not timed on a large state.

Rebuilding every index at such a start would have been simpler, but would cost a large chain far more at each kill.
