# K7. A set that was restored whole, and cut off, forked

**Copies are now noticed.** `last_signatures.json` holds its own time of birth, which no copy keeps. A node that starts from a copy counts as having forgotten, so a third of the power stalls and does not sign.
`TestASetRestoredFromCopiesOfItsHomesDoesNotSignTwice` shows it. The time of the last change was rejected, since a change of owner alters it, and the inode's number, since some file systems renew it at each mount.

**Cost.** A third of the power that moves to other disks in a stall needs the override, and so does a chain's only validator.

**A snapshot of a disk cannot be noticed.** Take two histories. In one the set crashes at height h, and starts again. In the other it is snapshotted at h, goes on, is rolled back, and is cut off. Each node has the same bytes and hears the same messages in
both, and the clock shows only a long outage. So it does the same in both. Promise 4.7 has it sign in the first, and 1.10 forbids that in the second. Only state that no restore touches tells them apart: a remote signer's own, or a counter in hardware.
Files that are overwritten in place are not noticed either. `TestASetRestoredFromSnapshotsDoesNotSignTwice` is marked as expected to fail.
