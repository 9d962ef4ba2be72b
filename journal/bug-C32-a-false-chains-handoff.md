# C32. A false chain's handoff can open a courier's budget (open)

Found by an internal review of C30's fix.

**Open.** If endpoints differ on whether a handoff is near, [a proof decides](bug-C30-a-handoff-that-was-made-up.md), under a linked chain's oldest live client. A liar can prove a false chain's handoff
if a second liar, on the linked chain, shows a client of that chain. It needs no partner if `clients` are not named, and a stranger really has made such a client before all others.
The gas that is kept for the handoff is then open to strangers' packets, and may be gone at the real one. Packets then depend on relayers. The day's limit, and the account's reserve for the handoff header, still hold.
`TestAFalseChainsHandoffDoesNotBeginTheSeason` shows both ways, and is marked as expected to fail.

**Why no proof will do.** A courier has no trusted header. It sees two chains, each vouched for by a client, and a handoff on one of them. It would see just the same if that one were true, and the liars were hiding its handoff.
To ask for every client's consent would let the same liars keep the budget shut at a real handoff, which is worse, since it takes no packets of a stranger's. [C28](bug-C28-a-liar-on-each-chain.md) has the same cause.

**Not tried.** A budget for each pair of endpoints would bound what liars can open, but a real handoff that they hid would then have only a part of its gas.

**What an operator can do.** Name `clients`, which leaves only the case of two liars.
