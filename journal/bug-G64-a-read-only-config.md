# G64. With a read-only `config`, a validator withholds every precommit, and does not say so

Found by the internal test of signing, January 2027, as signing/4.

**How it shows.** It was in none of 20 commits, and its status, its metrics and the doctor gave no cause.

**Cause.** The guard drops a precommit while `last_signatures.json` can be neither replaced nor removed, and its status does not look at that.

**Fix.** A node that starts with a read-only `config` keeps the guard's files in `data`: its last signatures, its warrant and its prevoted blocks. What is left in `config` still shows what the key signed, but no longer that it has signed nothing since.
A key that may sign and cannot, for its disk or its signer, has the cause `cannot_sign`, and sends no heartbeat. That ends with its next vote. It also ends when the backup can be written again, or two blocks after the last failure, or a validator that had been shed could never come back.

A `config` that turns read-only *while the node runs* still stops its precommits, until it is mended or the node is restarted. That is a failing disk, which may well come back writable with the data lost, and the old file would then pass for the latest.

The trust anchor had the same fault: a node that could not save it could not fetch a state. It too now goes in `data`. The copies of handoff headers, which are there only to outlast `data`, are left out.

**Tests.** `TestAKeySignsWithAReadOnlyConfigWhoseFilesThenVouchForNothing`, `TestANodeThatCannotReplaceItsBackupSaysSoUntilItCan` and `TestANodeWhoseSignerFailsSaysSoWhileItIsAskedToVote`.

**Cost.** With a read-only `config`, a loss of `data` counts as a loss of the machine. If `config` is made writable again just as `data` is lost, it is like [a snapshot](bug-K7-restored-whole.md) of the age of its last vote.
