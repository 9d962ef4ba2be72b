# V30. A standard node that is stopped below the height at which its peers started loses its yeses (open)

Found by an internal tester of the index and the mempools, with [V29](bug-V29-yeses-lost-at-an-upgrade.md).

**How it shows.** A standard node is halted or stuck, and holds payments. All its peers have been started since, at a later height: say twice at an upgrade. It gets SIGTERM and hands the payments on, and none takes them.
They were in no block, and their clients may send them again.

**Cause.** [V16's fix](bug-V16-revived-by-a-standard-node.md). A node cannot say what the blocks before its start failed, and counts on the peer to catch up and send again.

**What could be done.** Neither of these has been tried. A node could read its last blocks' failures from disk as it starts, which moves the limit, and has a start meet any damage there.
Or the stopped node could carry its mempool to its next start, as it does when it restarts itself, which opens [V26](bug-V26-revived-by-a-stock-node.md) to every restart.

**Test.** `TestAHaltedPeerIsHeardByANodeThatHasStartedSince`, in `node`, is expected to fail.
