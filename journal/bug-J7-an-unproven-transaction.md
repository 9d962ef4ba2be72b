# J7. A lying peer could make honest archives look like liars

**How it showed.** A peer gave an old send with a proof of 1,000 empty hashes. The honest node's answers then broke the limits on lists, and each later joiner hung up on it.

**Cause.** A transaction below every header cannot be judged, and was stored as it came.

**Fix.** Only its index and up to 32 KB of its bytes are kept, and they never replace what is at that place. Such a wrapping claims no proof, so it is never taken for a lie.
It is accepted only below a node's headers or among their lowest 64, where an honest peer's may have ended, and not at all if the node has the chain's first block.

**Test.** `TestAPeerCannotMakeAnHonestNodeLookLikeALiar`.

**Cost.** `tx_search` shows no gas or data for such a send. A node of the earlier version takes a wrapping for a lie if it has that header.

**Since [J24](bug-J24-a-made-up-transaction.md)** nothing at all is kept of such a transaction.
