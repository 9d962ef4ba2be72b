# G1. A node that mended its data lost its lock, and the chain forked

Two of four validators mended a torn log or a damaged database while the one that had committed was away, and three honest validators committed a second block. A lock lived only in the consensus log, which the node set aside.

- **The log** is never set aside. A start drops the records that cannot be read and keeps the rest. It does not search within a bad record's length, where a stranger's bytes lie; a spoilt length is found by the record's checksum.
- **The guard keeps the lock**: the last precommit for a block. The sign state and its backup hold that until the key signs again, and before that it is written to `signing_lock.json` beside both.
  A prevote for anything else, nil included, is replaced by one for the locked block, until the guard has seen a later quorum for something else.
- **The log is replayed after a sync** if the key has signed at that height, which CometBFT would skip. That seldom helps in a stall, where block sync ends a height too early; the block is [proposed again from the log](bug-G17-stranded-lock.md) instead.

`TestValidatorsThatMendTheirDataDoNotCommitARivalBlock`, `TestValidatorsThatCrashKeepTheirLocksOrDoNotVote`, and `signer/lock_test.go` show it.

**Cost.** Two synced files for each further lock at a height of several rounds, and once at a start. A key that is locked on a block which no running node has, even in its log, goes on prevoting for it, so a quorum that needs it stalls until an absent validator returns.
Before, it would have voted without its lock. Giving such a lock up after some rounds was rejected: with one dishonest validator it forks.
