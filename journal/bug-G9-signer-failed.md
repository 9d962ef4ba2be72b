# G9. A vote that the signer failed to give was never asked for again

Consensus asks once. The guard now holds such a vote, and asks again every 3 s until the height is decided or the key has passed it. `TestAStallEndsWhenARemoteSignerIsBack` shows it.

A late precommit could have completed the quorum for L after the hold had given up the room for it, so what the guard casts now goes through the hold (`TestAPrecommitThatTheNodeCastsItselfIsHeldToo`).

**Cost.** While a signer is away in a stall, each try holds up the guard, and so the node's status, for as long as the client's own retries last.
