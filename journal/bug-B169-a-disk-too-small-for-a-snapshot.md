# B169. `join` downloads a snapshot for ever if the disk is too small (open)

**Found by** [an internal review](internal-review-36.md) of 0.4.0, on real nodes, twice in two.

**How it shows.** With 64 MB free and a snapshot of 75 MB, a node on IAVL made eight downloads in eight seconds, and went on. The log gives the reason, but the process should exit, as it does on the chunked store.

**Cause.** `download.receive` returns `errNoRoom`, and `persist` stops only for the swarm's `ErrNoSpace`.

**Not fixed,** and nothing was tried yet. The offer's count of chunks gives the size beforehand. Only a configured peer's word should end the join.

**Test.** `TestAJoinEndsIfAListedPeersSnapshotIsTooLargeForTheDisk` is marked as expected to fail.
