# T18. Damage that was read stopped a node, though no other could mend it

**How it showed.** A client asked a chain's only node for an old block that was damaged. A stock node would fail that request. This one set its data aside, and waited with all its files: see [T17](bug-T17-genesis-for-nothing.md).
A newcomer that asked for that block did the same, and so did the scrub once that newcomer had reported a height.

**Cause.** Every read that met damage condemned the data, whoever had asked, and any peer with a height counted as one that could mend it.

**Fix.** Damage to a block or its results fails only the request, if it is met while serving a client or a peer. The stack tells that, since CometBFT has one store for all readers, and panics at an error.
The repair, and the scrub, then wait for a peer that has come as far as the node, and that has the first block unless there are `rpc_servers` to verify a state with.

**Tests.** `TestANodeThatIsAloneGoesOnThoughAClientAsksForABadBlock` and `TestANodeGoesOnThoughAPeerThatIsBehindAsksForABadBlock` failed before.

**Cost.** Until there is such a peer, those requests fail.

**Still open.** Such a peer may have pruned its blocks, and make no snapshots, which a node that follows the chain does not ask about. `TestANodeWithABadBlockGoesOnBesideAPeerThatHasNothingToGive` is expected to fail.
Damage in the application's state still stops a lone node, even if only a query has met it: IAVL does not pass on every error, and a wrong answer would be worse. Neither loses a file.
