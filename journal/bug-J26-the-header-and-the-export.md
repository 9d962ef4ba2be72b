# J26. A restart from an export lost the handoff header

Found by an internal tester of the operator's tools.

**How it showed.** After a handoff, the chain was exported and every node reset. No node served the handoff header any more, and `changeover export` failed on all.

**Cause.** The state has only the header's height and hash, and `unsafe-reset-all` deletes the archive with the rest of `data`.

**Fix.** A node copies each handoff header, with its commit and both sets, to `config/handoffs`, once it has committed the next block. It takes back from there what its archive lacks, checked against the state's hash.
A node with no copy asks its peers and servers once a minute for a header from before the chain's first block, and is ready without it.

**Test.** `TestTheHandoffHeaderOutlivesARestartFromAnExport` failed before.

**Cost.** One small file for each handoff, and one query whenever the set changes.

**Limits.** If no node ever committed the block after the handoff, none has a copy. Nor does the copy help if every home is made anew without that folder. The other headers and the packets' events still go with the archive: in one trial a chain with the same id ran on with `data/archive.db` put back after the reset.
