# G52. A key that moved with its sign state lost its lock, and forked the chain

Found by the internal test of signing, January 2027, as signing/5.

**How it showed.** A validator with 45% had precommitted a block that only one other node committed, and had then prevoted in round 1. It was moved as Cosmos operators do, with its keys and its current `priv_validator_state.json`. It helped to commit another block at that height.

**Cause.** The guard knew a copy only by the stamps in its own files. With none of those files nothing was a copy, and peers had nothing later to show. But a sign state holds only the last signature, and the lock was in the one before.

**Fix.** [G51](bug-G51-wiped-with-no-recent-vote.md)'s rule covers a key that has a lease. For one that has none, a sign state that comes with neither the guard's files nor a consensus log with the node's own votes counts as lost.
An unmodified node that adopts the guard has that log, and loses nothing. A remote signer's adoption had taken any log for its own, such as one in another node's snapshot, and now makes the same check.

**Tests.** `TestAKeyCountsAsLostUnlessItsHomeHasAllOfItsHistory` fails without it, and [the model](signing-model.md) forks with no key signing twice.

**Cost.** A key that moves in that way while the chain needs it waits for the override. So does a chain's only validator.

**Not done.** The lock could be taken from a precommit that a peer shows. That would help only where a peer has it, and the rule must hold where none does.
