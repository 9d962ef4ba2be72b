# J6. A stranger's changeset took sixty times its size in memory, and padding was kept

**How it showed.** A false changeset of 16 MB grew the heap by 983 MB, and the swarm took up to 256 MB. A true one that was padded with the deletion of a huge absent key was logged, and handed on.

**Cause.** Prefetching listed every edit before any was checked, and an edit that changed nothing was accepted.

**Fix.** Prefetching goes in batches, and ends when the edits do. A deletion that finds nothing is refused, since no node logs one. Writes that are later undone cannot be told from honest ones,
so from a stranger the swarm takes no changeset above 16 MB or 262,144 edits.

**Tests.** `TestAFalseChangesetTakesLittleMoreMemoryThanItsSize`, `TestAPeerCannotPadAChangesetToFillTheDisk`, `TestAStrangersChangesetIsBounded`.

**Cost.** A node that lists no peer gets past a larger block only by a later checkpoint. A stranger can still pad up to those bounds, within the 2 GB that changesets are kept to.
