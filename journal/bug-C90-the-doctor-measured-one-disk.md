# C90. With a `db_dir` elsewhere, the doctor missed a full disk under the state

Found by the internal test of the operator's tools, 9 January 2027 (operator5/4). It said that there was room, 4 MB before the node stopped.

**Cause.** It measured only `db_dir`. The application keeps its state in `data/` regardless.

**Fix.** It measures both, adds up what is on one disk, and reports the disk with less room to grow. The first mend held each folder by itself against all the free room (links5/5).

**Test.** `TestEachOfAHomesDataFoldersIsCountedOnce`.
