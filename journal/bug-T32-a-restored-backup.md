# T32. The node deleted the backup that it had asked for

**How it showed.** Found by an internal tester of the operator's tools. A node that nobody could mend said to restore a backup. At the next start it deleted the restored databases, logged nothing of that, and asked again.
If they had been moved in, the only sound copy of the chain was gone.

**Cause.** `data/condemned` outlived the databases that it spoke of, and any second copy was taken for a replacement that the node had not finished. `skipping-from` and the store's spare copy outlived a restore too, and would have
rolled back or replaced a restored store.

**Fix.** Once it has set its databases aside, the node makes up a name, and labels with it each that it makes in their place. It deletes no second copy of the application's database, the blocks or `state.db` that lacks the label.
At a start it takes such databases for the operator's, drops its marks, and moves what it had set aside to `data/kept/`, since that may be newer. A part of a backup goes there too, and is not used.
`skipping-from` now lies within `state.db`. A node that waits makes no empty databases, so a backup that is unpacked in `data/` lands on no label.

**Tests.** `TestANodeThatIsAloneGoesOnFromTheBackupThatItAsksFor`, on both stores, and those in `disk/restore_test.go` fail if no database is taken for the operator's.

**Cost.** Two small files during a repair, and the room that `kept/` takes.

**What it did not cover** is in [T39](bug-T39-more-that-was-restored.md) and [T41](bug-T41-copied-into-the-store.md).
