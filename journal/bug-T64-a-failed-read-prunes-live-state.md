# T64. A few failed reads make pruning delete the live state

Found by the internal test of the operator's tools, January 2027 (operator/8).

**How it showed.** On IAVL, one read in thirteen failed with EIO for 60 blocks. The node stayed `ready`. Parts of its latest state were gone for good, with every checksum sound.

**Cause.** Our wrapper stopped only at LevelDB's corruption errors, and handed IAVL any other. IAVL's walk for orphans never looks at its iterator's error. It took the failure for the end of the newer tree, and deleted the rest of the older one, shared nodes included.

**Fix.** No error of a database returns to the node's own work (`datadir/failure.go`), but for an empty key and a database that was closed. The node then reads the whole of that file again. If that gives EIO too, or the file is gone, it is damage, and is repaired. Otherwise the node only restarts, as for a failed write. The chunked store now also reads a second time before it takes EIO for damage.

The same mistake was in three more places. `Lenient` gave its callers an error that they took for a missing record. `holdsData` took a folder that it could not list for an empty one, which may be deleted. And `RestoreSpare` took two failed reads for two equal labels.

**Tests.** `TestPruningDeletesNoLiveStateWhicheverReadFails` fails each read of a pruning in turn. `TestARecordIsNotMissingBecauseOneReadFailed` is of `Lenient`. The other two places, and the chunked store's second read, have no test.

**Cost.** A passing read error, or running out of descriptors, now costs a restart. With one read in thirteen failing, the node restarted again and again until the disk was well.

**On the way.** The find suggested counting every EIO as damage. That would make a lone node, or an archive, give up sound data for one hiccup. The flaw in IAVL's pruning is in stock nodes too, and has not been reported.

**A hole in the fix.** The internal test of these fixes, 9 January, spoilt an inode (data2/1). That gives EUCLEAN, so the node restarted for ever, and repaired nothing. Now any failure that repeats is damage, but for a want of descriptors, memory or permission. For the last the node exits. `TestAFileThatCanNeverBeOpenedIsDamaged` shows it.
