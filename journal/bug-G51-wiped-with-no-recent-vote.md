# G51. A validator that was wiped just after the handoff forked the chain

Found by the internal test of signing, January 2027, as signing/8.

**How it showed.** A set of 30%, 45% and 25% took over, and the 25% crashed at L. The others committed a payment. The 30% then went down, and the 45% lost its disk.
With the 25% it committed second blocks from L+1, with no override, and the payment was gone. The same took no handoff if a wiped validator had been away for five blocks.

**Cause.** A key counted as having lost its sign state only if a peer showed a signature within two heights of the undecided one. That no peer showed one was taken to mean that the key had been idle.
But the peers that are left may have stopped before it signed, and a new validator has no signature before L+1 at all.

**Fix.** `signer/history.go` asks the opposite: can this home show all of the key's history? It cannot if another home has the lease, if the key has had a lease that a new home never claimed, or if a peer shows a signature of any age that the home lacks.
The key then counts as lost at whatever height it finds the chain waiting, until the chain has moved on. `signing_lock.json` keeps that across a restart, and now names its key and chain, so that a full node's file does not vouch for a key that is put in later.

**Tests.** `TestAKeyCountsAsLostUnlessItsHomeHasAllOfItsHistory` and `TestAHomeLacksHistoryUntilTheChainHasMovedOn` fail without it, and [the model](signing-model.md) forks.

**Cost.** A third of a new set that loses its homes in a stall needs the override, even if it had signed nothing. A wipe of `data` alone costs no more than before.

**What is left.** A key that has never had a lease, and of which no running node has a signature, looks new. That is so only in a chain's first blocks, or if none of a new validator's claims was committed.
