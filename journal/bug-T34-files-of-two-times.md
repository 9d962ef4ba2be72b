# T34. A backup that was unpacked over a database left holes that no check found

**How it showed.** Found by an internal tester of the operator's tools. After `tar -x` over `data/` the node logged no damage, and panicked at every start, with sound peers at hand.

**Cause.** LevelDB took the old manifest, and replayed the old journal and then the newest, which was still there. What lay between was gone, and every checksum held. The node looked only within each file.

**Fix.** LevelDB numbers its writes. Before a database is opened, the first write of each journal must follow on from the manifest, or from the journal before. Otherwise the database is damaged, and is mended like any other.
A second manifest is no sign, since a crash can leave one.

**Tests.** `TestABackupThatIsUnpackedOverADatabaseIsDamage` failed before. `TestNoRunOfWritesAndStartsLooksLikeThat` guards against a false alarm.

**Cost.** The node reads three fields of LevelDB's manifest. A hole that an earlier start has already written into tables is not found.

**What failed on the way.** The journals were first sorted as text, so a sound database would have been called damaged as their numbers passed a million. A tester read that in the code: `TestJournalsAreInOrderThoughTheLaterHasALongerName`.
