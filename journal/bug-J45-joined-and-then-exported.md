# J45. Validators that had joined would not begin a chain from an export

Found by an internal tester, by reading.

**How it showed.** After an export, a new id and a reset, such validators waited for ever for a state that nobody had. After a changeover that may be all of them.

**Cause.** `join` leaves `statesync.enable` on, and with it a node never starts from genesis.

**Fix.** The setting counts only if the trusted block is not below the genesis file's first height. One that is belongs to the former chain, and the node does as one with the setting off: it looks for a state for a while, and then starts from genesis. It still never starts from a genesis file that is only a server's word.

**Tests.** `TestValidatorsThatOnceJoinedBeginAChainFromAnExport` failed before.

**Cost.** Such a start waits 8 s. Turning `enable` off after a join would be worse: a node that is wiped would then replay where it now waits for a state.
