# G62. A stall does not end if a remote signer has votes that reached nobody

Found by the internal test of signing, January 2027, as signing/9.

**How it shows.** A node that was cut off from its peers voted, and was lost. Its successor is cleared to sign, casts no vote, and takes no override.

**Cause.** It asks for the prevote that its signer has passed, for ever, and consensus runs no timer without it.

**Fix.** When the block is late, and the signer says that it has passed the step, the guard asks for a prevote for nothing, and then for a precommit for nothing. The signer repeats either if it was its last, and the precommit is always safe.
Every guard now counts a precommit in the place of its key's prevote. Once over two-thirds are past prevoting, it waits 1 s and precommits for nothing, as CometBFT's own timer would have.

To precommit whenever a round stood still with a quorum present was weighed. That is a timer, and would end every round of a block that is slow to arrive.

**Tests.** `TestANodeVotesThoughItsSignerHasPassedTheStep` was marked. The kind `votes` of [the model](signing-model.md) runs a whole set.

**Cost.** One round. Only CometBFT's words for a refusal count, and an unmodified validator still waits for the prevote.

**A precommit for a block.** A signer that refuses the precommit for nothing with `conflicting data` has another at that very step, and signs nothing new there. It is then asked for the round's proposed block, which it repeats, and the guard takes that lock.
`TestANodeGetsAgainItsSignersPrecommitForABlockAndNeverANewOne` shows it. On real processes, blocks came after 32 s, where none had in 90 s.

**Open.** The signer's last vote may be a precommit with an extension, or of a later round or height. That takes a node that is cut off after it has heard its peers, and before its own vote has left, and is then lost. The model met that in 1 of 6 seeds when it cut at the very tick of a commit, so it now waits until a peer has the block.
Past the round, the signer gives nothing that the others can count, so no node can help. At a later height that is final: the key never signs below it, no node has its precommit, and the rest have no quorum.
At a later round, all validators would have to skip a round without a quorum, which CometBFT does not do, and which was not built. A vote extension is gone with the node, and the application makes one only when consensus asks.
The node says `cannot_sign`, with the signer's words, and the chain waits for another validator. `TestANodeVotesThoughItsSignerHasPassedTheHeight` is marked.
