# T35. A damaged index that was a link to a mount point restarted the node without end

**How it showed.** Found by an internal tester of the storage fixes: about one restart a second, and nothing in the log named the link.

**Cause.** [T19](bug-T19-linked-databases.md) had a start pass over whatever it cannot rename, so it never saw the mark of damage. Nor did it check such a database's journals.

**Fix.** A start checks those too. It empties one that can be made again, of the files that have LevelDB's names and no others. For damage in the journal of any other it stops, and names the link.

**Tests.** `TestADamagedIndexThatCannotBeSetAsideIsEmptied` and `TestTheJournalOfADatabaseThatCannotBeSetAsideIsCheckedToo` failed before.

**Cost.** No copy of such an index is kept.
