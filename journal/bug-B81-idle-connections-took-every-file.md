# B81. Idle connections took every open file

**Found** by an internal review of 0.4.0.

**How it showed.** One address opened 15,608 connections to a fast node that had the 16,000 files that its guide asked for. The node could not open its sign state or its WAL, and exited.

**Cause.** No listener looked at the process's limit, and their own limits added up to nearly all of it.

**Fix.** `datadir/files.go` divides the limit: so many tables for each database, up to 1,000 files for peers and the rest, and what is left for clients. Every listener of package `fair` takes its connections and its seats from that one pool too. A chain's own server joins it by `Running.Share`.

**Weighed.** Scaling each listener's limit by one factor is simpler, but would leave a fast node's RPC 4,600 connections while the other ports were empty.

**Test.** `TestIdleConnectionsLeaveTheNodeFilesOfItsOwn` runs a node with 400 files.

**Cost.** With 16,000 files, clients get 9,000 connections, so a fast node's guide now asks for 20,000. Under 16,000, each database keeps fewer tables open. A backend other than LevelDB has its own limit on files, which we do not set.
