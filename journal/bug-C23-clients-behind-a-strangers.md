# C23. A stranger's older clients could keep an unnamed one from the handoff header

**Open for clients beyond the 256th, or beyond the account's funds.** Unless `clients` were named, all clients after the 32nd had one share of each budget between them, which a stranger could spend before the handoff. A share also belonged to a place, and could have gone to an earlier holder.

That no bounded budget can help was wrong. L is wanted once for each client, and only after the handoff. So at the last resort each client now has 2.5 million gas of its own, by its id, for each handoff. It comes from a budget that holds 256 such shares, and that nothing can touch before L but another handoff on the same day.
A second budget of the same kind is for other vital updates. A stranger with 256 new clients a day can spend that one, but not the handoff's beforehand.
Nor can packets and routine updates spend the funds for those headers: they leave 2 million gas for each client beyond the first.

`TestAStrangersOlderClientsCannotSpendALaterOnesHandoffHeader` failed before. `TestEveryKeptClientHasAHandoffHeaderThatCannotBeSpentBeforehand` shows the bounds, and `TestRefreshesLeaveEnoughForEveryClientsHandoff` fails if no funds are kept.

Those funds are no part of the reserve, so a lying endpoint can still spend them, and an honest part then serves about the four oldest.

**What is left cannot be fixed.** A courier promises to bound its spending, so say that it can pay for N headers. That N is 256 is a choice, which only sets the stranger's price. A stranger makes N + 1 clients, each with all that the honest one has on both chains: age, channels, escrowed coins, traffic. All of that can be bought, and the coins stay the stranger's.
The courier sees the same chains whichever of them is the honest one, and leaves at least one out. That one may be the honest one. Only the operator's word tells them apart, and that is `clients`. A rule by escrow would only set the stranger's price, in coins whose worth a courier does not know.
`TestAClientBehindAllThatAreKeptGetsTheHandoffHeader` is marked as expected to fail. `crowded` is raised then, and the doctor names the client.

**Cost.** Without named clients, each pair of endpoints may spend up to 640 million gas more a day, and as much again after a handoff. It cannot take another pair's part of [the reserve](bug-C22-a-modest-account.md). A stranger's clients make packets stop sooner in a modest account, by up to about 570 million gas.

**Closed:** [a courier starts only with named clients](named-clients.md). `TestAClientBehindHundredsOfAStrangersGetsTheHandoffHeader` replaces the marked test. The shares and places above are deleted.

`name-clients` chooses an outsider's pair only if that is the only one between the two chains, and verifies both ways. Nothing on either chain tells such a pair from the users' own, so [the assumptions](../docs/trust.md#assumptions) leave that to the operator.
