# C22. A lying endpoint could empty an account that held less than its budgets

An endpoint of the paying chain said that a client still needed a header, and that the header was dear. [Its last resort](bug-C3-a-liar-empties-the-account.md) kept no funds back, and the balance was on one endpoint's word too. It had 20 million gas bought in a few seconds.
A budget cannot cure that, since it begins anew each day.

- **The account has a reserve,** with an equal part for each pair of endpoints. Common work stops above it. A pair draws only on its own part, which is renewed when the account is filled and never by time. So liars get the surplus, within their budgets, and their own parts.
- **The balance is the lowest that any endpoint gives.** That alone would let a liar stop all payment by saying nothing is there. So if they differ, the courier takes the newest balance that one of them proves, against a header to which a linked chain's client can be led.
- **What was signed counts until the account's sequence is past it,** and not for a minute, since an endpoint can hold transactions back and send them later. That and the draws are in the spending file.

`TestALyingEndpointCannotEmptyAModestAccount` failed before. It now looks once at the end, since its last look raced with the test's own end, and what was spent never falls.
`TestTheNextHandoffIsPaidForThoughALiarHasTakenAllThatItCan` has real fees and a false balance, and fails if the reserve is not divided. `TestNoEndpointDecidesTheBalanceAlone` fails without the proof.
`TestAPartOfTheReserveIsRenewedByFundsAndNotByTimeOrARestart` shows the ledger.

**Cost.** An account must hold 5 million gas for each pair, and a million more for each pair and named client, or `no_funds` is raised: 45 million with three endpoints of each chain, and on the chain itself that much for each link. Packets and routine updates stop that much sooner.
An honest part buys about four headers of the largest sets, oldest client first, and vital refreshes and the provider's messages draw on it too. Where no proof can be had, a low balance is [a new way to stop a courier](bug-C28-a-liar-on-each-chain.md).

**Holes that [an internal review](internal-review-16.md) found.** Each test failed before its mend.

- Every pair had a header for each client named on its chain, though it pays only for its own link's. Forty links with one named client each wanted 1,800 million gas, below which no packet was rescued. They now want 240 million. `TestTheReserveGrowsWithTheLinksAndNotWithTheirSquare`
- There was no proof while the linked chain's client was at the tip, where anyone can keep it if blocks are slow. One liar then sufficed to hide the balance. `TestABalanceIsProvenThoughTheClientIsAtTheTip`
- The alarm left out what a liar held back, so the surplus and a part could be gone in silence, and the sum that it named did not renew the parts. `TestNoFundsIsRaisedThoughALiarHoldsBackWhatItWasSent`
- A liar can have transactions signed for sequences far ahead. They will be valid one day, so they count as spent and stay in the spending file. If it said that they took no gas, nothing bounded their number. Each now counts for 50,000 gas at least. `TestOffersThatAreSaidToBeFreeHaveALimit`
