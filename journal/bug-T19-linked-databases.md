# T19. A node whose databases were links did not mend itself

**How it showed.** By reading. It stopped or waited, with all its files, and named the link. The journals of a linked database were not checked either.

**Cause.** Setting aside is a rename, which would have undone the link, and cannot cross disks.

**Fix.** The link is left alone. What it leads to is set aside and shelved on its own disk, in a folder beside it whose name ends in `.former`, and an empty folder takes its place.
A link that leads nowhere stops the node, unless that folder shows that the disk is mounted. A link to a mount point cannot be treated so, and the node says to link to a folder within it.

**Tests.** `TestADatabaseThatIsALinkIsMendedLikeAnyOther` failed before. See also `TestANodeWhoseDatabasesAreLinksMendsItselfOnTheirDisk` and `TestALinkThatLeadsNowhereIsFilledOnlyIfTheNodeEmptiedIt`.
`TestNothingIsSetAsideUnlessAllOfItCanBe` asserts what it did, now of a mount point.

**Cost.** One more folder beside each linked database that has been replaced. The watch on free space still covers only `data/` and `db_dir`.
