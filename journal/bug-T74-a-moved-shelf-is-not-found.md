# T74. The upgrade's advice on db_dir hides former blocks

Found by the internal test of restores, 9 January (restores/3).

**How it showed.** The operator of a home of 0.1.0 moved `history/` out of `db_dir`, as the node said to. Its blocks were no longer served.

**Cause.** A shelf's block store was looked for only under `db_dir`.

**Fix.** It is also looked for in the home's own folder.

**Tests.** `TestAShelfThatWasMovedFromDBDirIsFound`.

**Cost.** None.
