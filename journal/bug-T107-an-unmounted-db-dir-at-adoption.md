# T107. At adoption, one start without the disk of `db_dir` ended an archive

Found by the internal test of the fixes of data, 9 January (data5/5).

**How it showed.** As T98, on a home of an unmodified node.

**Cause.** T98's fix knew that a node had run only by `format.json`, which such a home lacks.

**Fix.** A consensus log shows it too. Some sign is needed, since a state may be given to a home that has never run.

**Test.** `TestAnUnmodifiedNodesHomeIsRefusedWithoutItsDBDir` failed before.

**Cost.** As T98's. An unmodified node whose `wal_file` is on the missing disk too leaves neither sign.
