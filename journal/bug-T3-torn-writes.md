# T3. A torn write was taken for damage

**How it showed.** A set whose block stores ended in a page of zeros set all its data aside, and started from genesis. Torn archives were dropped whole. Seven chosen bytes in a transaction made a plain cut look the same.

**Cause.** The check accepted zeros only from the start of a record, and searched a torn record's content for another.

**Fix.** Each LevelDB journal and manifest now has a note beside it of how much was synced. A broken record before that point is damage. One after it is the torn end, whatever it holds, and the file is cut there and synced: LevelDB would otherwise skip it and apply later writes that had reached the disk.
Without a note, a record is torn if it runs past the file's end or overlaps a sector of zeros, unless its checksum holds at another length. The chunked store's log searches only when a header is lost, and now believes only a whole record that ends the file. The consensus log is in the entry for G1.

**Tests.** `TestAWholeSetThatLosesPowerAsItStoresABlockResumesByItself`, `TestAWholeSetThatLosesPowerAsItArchivesABlockKeepsItsOldHeaders`, `TestATornWriteToTheBlockStoreIsNotDamage`, `TestAHoleInAJournalIsDamageOnlyIfItWasSynced`, `TestAStrangersBytesCannotMakeATornRecordLookFollowed`.

**Cost.** One unsynced write of 12 bytes after each sync, and a hidden file for each journal. The note may lag after a loss of power. Damage beyond it is then cut off as if torn, which leaves that database at an earlier moment.
