# V35. On stock IAVL, a node that had joined could call a key absent below its snapshot

Found by an internal tester of V32's and V33's fixes.

**How it showed.** `/store/acc/key` gave code 0 and no value for an account of genesis, at each height between that store's last change and the snapshot. It came up unaimed on one of four joiners.

**Cause.** IAVL files an imported root under the version that last changed it, and finds its first version by halving. If that search meets the root, it claims every version from there on. Reading a key, it then passes over the missing root with no error and no log, and [V24's fix](bug-V24-absent-at-a-lost-height.md) went by the log.

**Fix.** A key is read as a prefix is since [V32](bug-V32-a-prefix-at-a-height.md): from that height's own tree, which must load. A query for a proof already failed.

**Test.** `TestAKeyIsNotCalledAbsentBelowTheSnapshotThatWasImported` failed before. It also shows that pruning gets past the false first version.

**Cost.** A query of a key without a proof does not pass through an application's own `Query` method.
