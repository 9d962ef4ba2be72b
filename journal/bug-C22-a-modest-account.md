# C22. A lying endpoint can empty an account that holds less than its budgets

**Open.** An endpoint of the paying chain says that a client still needs a header, and that the header is dear. [Its last resort](bug-C3-a-liar-empties-the-account.md) keeps no funds back, since L is what they are kept for.
`TestALyingEndpointCannotEmptyAModestAccount` has 20 million gas bought in a few seconds, and is marked as expected to fail. The budgets begin anew each day, so a larger account only lasts longer.

Two cures were weighed, and neither was built.

| Cure | Why not |
|---|---|
| Stop at a part of the balance | The balance is on endpoints' word too. If the highest counts, the liar gives it. If the lowest counts, the liar can stop L by giving nothing. |
| Never pay twice for one client and height | The liar can say instead that the client is about to expire, or lacks each new tip. |

A courier would have to verify the paying chain's state, with a light client of its own and a header that its operator trusts. Until then `capped` and `no_funds` are raised, and a second courier with other endpoints is unharmed.
