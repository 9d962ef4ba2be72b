# C32. A false chain's handoff could use up a courier's gas for the real one

Found by an internal review of [C30's fix](bug-C30-a-handoff-that-was-made-up.md). A liar could prove a false chain's handoff if a second liar, on the linked chain, showed a client of that chain.
It needed no partner if `clients` were not named, and a stranger really had made such a client before all others. A stranger's packets then took 496 of a day's 500 million gas, and none was left at the real handoff.

**Cause.** A proof under any one client opened all the gas that is kept for a handoff.

**Why no proof will do.** A courier has no trusted header. It sees two chains, each vouched for by a client, and a handoff on one of them. It would see just the same if that one were true, and the liars were hiding its handoff.
So whatever it pays in the one case it pays in the other. To pay all loses the gas beforehand, and to pay nothing lets the same liars keep it shut. It can only pay a part.

**Fix.** The kept gas has an equal part for each endpoint of the chain, counted apart. A proof that some of a link's clients take opens the part of the endpoint that gave it. All is opened by the word of every endpoint,
or by a proof that every live client takes, as each of the linked chain's endpoints lists them. The true client is among those, so liars can neither spend an honest endpoint's part nor keep it shut.

A part for each *pair* of endpoints, as in [the reserve](bug-C22-a-modest-account.md), was the first idea. But an honest endpoint of the chain never shows a false handoff, whoever it is paired with, so that would only give liars more: three parts of four, and not one of two.

**Tests.** `TestAFalseChainsHandoffCannotUseUpTheGasForTheRealOne` failed before, in both ways. It replaces the test that was expected to fail, which asked that the liars open nothing: by the argument above, only a courier that lets them hide the real handoff could pass that.
`TestEachEndpointsPartOfTheGasForAHandoffIsCountedApart` shows the ledger. `TestMostOfTheGasIsKeptForAHandoff` had gone round the season's own clock since C30, and nothing showed that a season ends. It now asks a real budget, to the nanosecond, and fails if one does not.

**Cost.** Liars can still have their own parts spent early, and unless `clients` are named [one alone now can at any time](bug-C43-one-liars-new-client.md). And an endpoint of the chain that is away, or hides the handoff, now keeps its part shut if the clients do not all agree: if an endpoint of the linked chain is away or lies too, or if `clients` are not named
and a stranger has a live one of a false chain. With two endpoints that leaves five eighths of the day's gas, where all was open before, and with three it leaves three quarters. Naming `clients` removes the last case.
While endpoints differ, each look reads and verifies every live client, and not only the oldest. The spending file has new entries, and an old one is still read.

**Still open.** A lying endpoint can also spend the common budgets, by overstating gas or inventing work. `TestOneEndpointCannotOverstateWhatAHeaderCosts` is marked. Nothing has been built for it, for this reason.
No proof covers a simulation. With one honest endpoint of two, a courier that believes the lower estimate pays for transactions that run out of gas, and one that believes the higher overpays. A median would help only where most are honest, and would not stop invented work.
