# T78. The chunked store overwrites a backup by hard links

Found by the internal test of incidents, January 2027 (incidents/3).

**How it shows.** A backup by `cp -al` is damaged once the node has run again.

**Cause.** The store reuses room within its files, and does not look at their number of links.

**Fix.** The store now says whether it opens a file to read or to write. Before it writes to one that has a second link, `durable.Unshare` puts a copy in its place. That covers the chunks, the last log, a log that a rollback makes the last, and an import. A second node that is run on such a copy takes its own in the same way.
Checkpoints and older logs are only read, and stay shared. That matters, since a repair tells a restored store by the times of its checkpoints.

**Elsewhere.** LevelDB begins a new journal and manifest as it opens. The node cuts a torn end off a journal in place, as a start from the backup would. It overwrites a database's stamp, which then no longer fits the backup, so that one is kept and never deleted.

**Test.** `TestABackupByHardLinksStaysAsItWas` failed before. It now links every file, and rolls back too.

**Cost.** The first start after such a backup copies the chunk file, and refuses if there is no room for it. Links that are made while the node runs are no backup, on either store.
