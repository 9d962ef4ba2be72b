# G62. A stall does not end if a remote signer has votes that reached nobody

Found by the internal test of signing, January 2027, as signing/9.

**How it shows.** A node that was cut off from its peers voted, and was lost. Its successor is cleared to sign, casts no vote, and takes no override.

**Cause.** It asks for the prevote that its signer has passed, for ever, and consensus runs no timer without it.

**Open:** not yet tried. `TestANodeVotesThoughItsSignerHasPassedTheStep` is marked.
