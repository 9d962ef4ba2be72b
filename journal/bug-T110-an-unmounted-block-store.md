# T110. One start without the block store's disk ended an archive

**Closed.** An empty folder is now refused whenever the other databases need it. The one excuse is that the node was making that very database: a start lists those in `mounts.json`, as a repair does a link that it refills, and a finished start clears the list.
One flag for "a start is under way" was weighed. A node whose start has just failed for a full disk is the likeliest to have its blocks moved, and the flag would excuse that.
The excuse for a link that has a `.former` folder is gone too, since that folder stays for as long as it has history.

**Cost.** A database that was emptied on purpose, or whose disk was replaced, needs its operator: a file `was-reset` in the folder, which the error names. The former advice, to remove the link, would have put the new database on the wrong disk.
`TestADiskThatNoStartHasSeenMountedIsMissed` is unmarked, and `TestANodeKeepsItsStateThoughNoStartHasSeenTheDiskOfItsBlocks` shows it on processes. What follows is of 0.3.0.

Found by the internal test of the operator's tools, 9 January (tools8/3).

**How it showed.** `blockstore.db` was a mount point, or a link to one. Without the disk the node took it for damaged, gave up its sound state, and fetched another. With the disk back, every start exited with `the databases are from different moments`.

**Cause.** That of [T98](bug-T98-an-unmounted-db-dir.md). Only `db_dir` and links that lead nowhere were guarded, and a mount point without its disk is an empty folder.

**Fix.** All checks for a missing disk are in `datadir/disks.go`. Before it opens anything, a start notes in `data/mounts.json` which mount the state, the block store and `state.db` each are, or link into. A folder with no database in it, whose noted mount has gone, is refused. If no start has noted it, as at an adoption or with a new link, it is refused if the other databases need it and no repair has emptied it.

**Tests.** `TestANodeKeepsItsStateWhileTheDiskOfItsBlocksIsNotMounted` failed before. `TestADatabaseWhoseDiskIsNotMountedIsRefused` and its neighbours use real mounts.

**Cost.** One more small file. If the disk is lost for good, the operator must mount another, or remove the empty folder or the link, as the message says.

**Not built.** Refusing every empty folder. A start that is killed while it makes a database leaves one, and must not need an operator.

**Still open.** A disk that is first mounted directly over a database after the last start, and is missing at the very next. `TestADiskThatNoStartHasSeenMountedIsMissed` is marked. The indexes, the archive and snapshots are not checked, since the node gives up nothing else for them.
