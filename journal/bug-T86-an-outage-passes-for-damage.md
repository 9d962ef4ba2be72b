# T86. One second of failed reads made a node condemn sound data

Found by the internal test of upgrades, January 2027 (upgrades/4).

**How it showed.** Every read of an archive's tables gave EIO for a second. It took a peer's snapshot, and no longer served its old heights. A lone validator asked for a backup.

**Cause.** [T64](bug-T64-a-failed-read-prunes-live-state.md)'s second look came within microseconds, so any outage counted as lasting. The chunked store's did too.

**Fix.** Before the node acts on a file that the system fails to read, it goes on trying for 30 s. If the file comes back, the node only restarts, or does nothing if just a request met it. After waiting for a peer to mend it, it looks once more. A failed checksum and a missing file count at once, as before.

**Test.** `TestAFileThatCannotBeReadForASecondIsNotDamaged` failed before.

**Cost.** A bad sector is mended 30 s later, and a validator that needs it does not vote meanwhile. Reads that fail for longer, while writes work, still pass for damage. The data is then set aside, and not deleted before it has been replaced.
