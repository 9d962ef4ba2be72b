# T111. A failed command ended the check for a missing `db_dir`

Found by the internal test of the operator's tools, 9 January (tools8/2).

**How it showed.** While the disk of `db_dir` was not mounted, `rollback --hard` failed, and left blank databases on the mount point. `reset-state` left `was-reset` there. The next start passed, and an archive lost 55 blocks for good.

**Cause.** Only a start checked for the disk. A reset wrote its note whatever it had found, and nothing removed that.

**Fix.** Offline commands make [the same checks](bug-T110-an-unmounted-block-store.md) before they open anything. That of `db_dir` is for those which open the block store. A reset writes its note only in a `db_dir` that had the node's databases, or the note. A start removes it once the block store has been written.

**Tests.** `TestNoCommandMakesAnUnmountedDBDirPassForTheNodes` failed before. `TestTheNoteOfAResetEndsOnceTheNodeHasBlocks`.

**Cost.** After emptying `db_dir` by hand, an operator who keeps or restores a state must make the file `was-reset` before `bootstrap-state`, as the message says.

**Not built.** Taking blank databases for absent ones. A first start that is killed leaves those beside a state that has been written to.
