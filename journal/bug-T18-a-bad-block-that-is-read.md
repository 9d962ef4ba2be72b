# T18. Damage that was read stopped a node, though no other could mend it

**How it showed.** A client asked a chain's only node for an old block that was damaged. A stock node would fail that request. This one set its data aside, and waited with all its files: see [T17](bug-T17-genesis-for-nothing.md).
A newcomer that asked for that block did the same, and so did the scrub once that newcomer had reported a height.

**Cause.** Every read that met damage condemned the data, whoever had asked, and any peer with a height counted as one that could mend it.

**Fix.** Damage to a block or its results fails only the request, if it is met while serving a client or a peer. The stack tells that, since CometBFT has one store for all readers, and panics at an error.
The repair, and the scrub, then wait for a peer that has come as far as the node, and that has the first block, or is in the swarm, or names a snapshot when it is asked. That is only the peer's word.

**Tests.** `TestANodeThatIsAloneGoesOnThoughAClientAsksForABadBlock` and `TestANodeWithABadBlockGoesOnBesideAPeerThatHasNothingToGive` failed before. See also `TestANodeGoesOnThoughAPeerThatIsBehindAsksForABadBlock`.

**Cost.** Until there is such a peer, those requests fail, and peers are asked for their snapshots every 5 s.

**Damage in the state** at first still stopped a lone node, even if only a query had met it. Now that too fails only the query, if a client has asked, and no transaction is being judged. IAVL does not pass on every error, so there the read panics, and the SDK makes an error of that.
`TestANodeThatIsAloneGoesOnThoughAClientAsksForABadOldState` and `TestANodeOnTheChunkedStoreGoesOnThoughAClientAsksForABadOldState` failed before.

Damage that a block, a transaction or one of the node's own tasks meets still stops the node, since it cannot do that work rightly. It loses no file.
