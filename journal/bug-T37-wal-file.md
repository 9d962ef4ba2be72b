# T37. A consensus log that `wal_file` had moved was not mended

Found by an internal tester of the node's core, by reading. The check at each start looked only at `data/cs.wal/wal`. Elsewhere, CometBFT would write after a record that a crash had left unfinished, and could not replay what followed.
The guard keeps the lock, so that cost time alone. The check now goes by `wal_file`.

`TestTheConsensusLogIsMendedWhereverItIsKept` failed before, and passes.
