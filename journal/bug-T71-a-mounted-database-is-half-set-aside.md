# T71. Data of which one database is a mount point is half set aside

Found by the internal test of restores, 9 January (restores/4).

**How it showed.** With a volume mounted at `blockstore.db`, a node that had to fetch a state moved some of its databases, failed at that one, and never started again.

**Cause.** Only links were checked for leading to a mount point, and by their device, which a bind mount shares with its parent.

**Fix.** Every database is checked, by whether a rename out of it crosses a mount. The node then refuses before it condemns anything.

**Tests.** `TestNothingIsCondemnedIfADatabaseIsABindMount`.

**Cost.** Such a node waits for its operator, as one with a link to a mount point does.
