# C3. A lying endpoint emptied the account in seconds

An endpoint that kept showing a client below L, and simulated at the maximum, had 3,200 million gas bought in 8 s. One that listed every change of power as a handoff had each paid for. Neither those updates nor the provider's messages had a budget.

One budget for everything would let the liar spend it before the true L. Asking a second endpoint would give the liar a veto. So there are two steps. Everything is charged to a common budget first.
If that refuses something vital, each endpoint has a budget of its own, and the reading, the simulation and the broadcast all go through that endpoint alone. A liar spends only its own. For clients that step ignores the list of handoffs, and pays only if
the client cannot skip to the tip, or is near its expiry. Besides, a header is not believed to take over 3 million gas (10 at the last resort), and a client that seems not to have moved after an update is read elsewhere before it is paid for again.

`TestALyingEndpointOfALinkCannotSpendMoreThanABudget`, `TestALyingEndpointOfTheChainCannotHaveEveryChangeOfPowerPaidFor`, `TestTheHandoffHeaderIsPaidForThoughALiarHasSpentAllThatItCan` and `TestDutiesHaveACommonBudgetAndThenOneForEachEndpoint` show it.
At first only the sending of the provider's proofs kept to one endpoint, so a liar could still say that they were wanted and have an honest one charged. Now the whole step does: `TestAStepIsChargedToTheEndpointThatItRead`.

**Cost.** L now waits for a write of the spending file. With the common budget spent it goes a block later, and not at all to a client that can skip it. Named clients' refreshes are limited to 200 million gas a day.
The bound is the sum of the budgets, so an account that held less could still be emptied, until it had [a reserve](bug-C22-a-modest-account.md).

A liar could still spend others' budgets, in two ways: [C19](bug-C19-a-longer-way.md) and [C20](bug-C20-sending-alone-was-pinned.md).
