# T106. With `db_dir`, a node did not start after a reset

Found by the internal test of the fixes of data, 9 January (data5/3).

**How it showed.** After `reset-state` or `unsafe-reset-all`, each start exited with `mount its disk`.

**Cause.** T98's fix could not tell a reset from a missing disk.

**Fix.** Both commands leave the file `was-reset` in a separate `db_dir`. An empty mount point lacks it.

**Test.** `TestANodeWithADBDirStartsAfterAReset` failed before.

**Cost.** After a reset by another binary the operator must still move the state away, as the message says.
