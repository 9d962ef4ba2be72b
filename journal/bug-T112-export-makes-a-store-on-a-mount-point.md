# T112. A failed `export` made a store on the mount point, and the next start ended an archive

**Found by** the internal test of the fixes for Ethereum and disks, 9 January (fixes9/2).

**How it showed.** `chunked.db` was a link into a disk that was not mounted. A start was rightly refused. `export` then made the link's folder, with an empty store. The next start took that for damage, and gave up its blocks.

**Cause.** Only a start refused a link that leads nowhere. The check that offline commands got with T111's fix looked only at empty folders.

**Fix.** `CheckMounts` refuses such a link too, so every command does before it opens a database.

**Test.** `TestALinkThatLeadsNowhereIsRefusedBeforeAnyDatabaseIsOpened` failed before.

**Cost.** If that disk is lost for good, the link must be removed or its folder made before any offline command, as the error says.
