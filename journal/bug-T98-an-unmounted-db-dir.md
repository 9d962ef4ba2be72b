# T98. One start without the disk of `db_dir` ended an archive

Found by the internal test of the operator's tools, 9 January (operator5/2).

**How it showed.** The node made new databases under the mount point, gave up its sound state, and fetched another. With the disk back it did so again, and lacked 50 blocks for good.

**Cause.** Only links were guarded. An empty `db_dir` passed for a node with no state.

**Fix.** A node that has run before, has a state, and finds neither its blocks nor `state.db` in a separate `db_dir` exits, and says what to do.

**Test.** `TestANodeKeepsItsStateWhileTheDiskOfItsDBDirIsNotMounted`. Before, that node started from genesis.

**Cost.** If that disk is truly lost (or, until [T106](bug-T106-a-reset-with-db-dir.md), reset), the operator must move the state away too, as on an unmodified node.
