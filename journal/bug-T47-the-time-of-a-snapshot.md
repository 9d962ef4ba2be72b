# T47. On stock IAVL, a query at the height of a restored snapshot saw no time

Found by an internal tester of clients and connectors, by reading, and shown on real processes by an internal review of T31's fix.

**How it showed.** A node that had joined by snapshot ran a query at that very height in the year 1, by the RPC and by gRPC. No light client has expired then, and no coin has vested.

**Cause.** BaseApp takes a past height's time from the multistore's note of that commit. A restore writes the note without one. So does a rollback.

**Fix.** [T31's wrapper](bug-T31-the-time-of-a-past-query.md) is now on both stores. On stock IAVL it acts only if the query has no time. For the last block it can also take the time from CometBFT's state, since a joiner may not have that header yet.

**Test.** `TestAQueryAtTheHeightOfARestoredSnapshotSeesThatBlocksTime` failed before.

**Cost.** A node on stock IAVL now needs the same two private fields of the SDK's router. If nothing has that height's time, the query is refused.
