# V153. A grant was signed without the last commit being kept

**Found by** the internal test of signing, January 2027, by reading.

**How it showed.** After a remote signer's grant, the sign state backup lacked the commit of its height. By reading, a node that then lost the only copy of that block could neither sign there nor show the commit. That stall was not run.

**Cause.** `signStandIn` saved only the lock.

**Fix.** It calls `prepare`, as a vote does.

**Test.** `TestTheCommitIsKeptWithAGrant` failed before the fix.

**Cost.** The write that the next vote would have made comes sooner.
