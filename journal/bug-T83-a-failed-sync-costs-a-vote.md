# T83. One failed sync of the consensus log stalled the chain

Found by the first run of the test that fails a read, a write and a sync of every file that a node uses, January 2027.

**How it showed.** One of two validators met `EIO` at a sync of `cs.wal/wal`. It stayed up, and no block came for two minutes.

**Cause.** CometBFT syncs its log before it signs a vote. If that fails it logs the error and drops the vote. Consensus has not stopped, so [T76](bug-T76-a-failed-write-hangs-the-node.md)'s fix does not act, and a round that lacks a quorum has no timeout.

**Fix.** The node restarts at any failed sync of that file that CometBFT reports, and then votes.

**Tests.** `TestOneFailedSyncOfTheConsensusLogCallsForARestart` failed before. `TestOneFailedCallOnAnyFileCostsARunningNodeOnlyTime` fails one call on each kind of file in turn, through seccomp, on both stores. Its twin for a starting node takes minutes, so `make power` runs it.
They fail the first such call on each file, and not every call. They do not cover a join.
