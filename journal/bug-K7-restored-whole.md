# K7. A set that was restored whole, and cut off, forked (open)

**Copies are noticed, as new files or over the old ones.** `last_signatures.json` holds its own time of birth, which no copy keeps. It is made anew at each write,
so older content that is written over it names another time too. Such a node counts as having forgotten, so a third of the power stalls and does not sign.
`TestASetRestoredFromCopiesOfItsHomesDoesNotSignTwice` shows the first, and `TestASetWhoseFilesAreOverwrittenInPlaceDoesNotSignTwice` the second, which signed twice before.

**Cost.** A third of the power that moves to other disks in a stall needs the override, and so does a chain's only validator.
The file and its folder are synced at every signature. A file system with no times of birth shows only the time of the last change, so there [a `chown` counts as a restore](bug-G25-touched-is-not-restored.md).

**A snapshot of a disk cannot be noticed.** Take two histories. In one the set crashes at height h, and starts again at time t. In the other it is snapshotted at h, goes on, is rolled back, and starts at t, cut off from every node that saw more.
Each node has the same bytes, with the same times of its files, reads the same clock, and hears the same messages. A new boot id, or a new machine, may come with either. So it does the same in both, whatever its code.
If it signs, it signs twice in the second, against promise 1.10. If it does not, no set ever resumes from a common loss of power without people, against 4.7, and they would have to make the same guess.
Waiting longer, or refusing after a long outage, only moves t. Nor would never resuming be enough: a snapshot that includes memory comes back with no start at all.

Only state that no restore touches tells the two apart. The guard uses what there is: any peer that can be reached, and a `config` on another volume. A remote signer has its own.
`TestASetRestoredFromSnapshotsDoesNotSignTwice` is marked as expected to fail. It used to overwrite files, and now goes back to a folder that nothing has touched.
