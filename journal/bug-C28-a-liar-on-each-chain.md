# C28. A liar on each chain can hide a courier's funds

Found by an internal review of C22's fix.

**Open in part.** [The reserve](bug-C22-a-modest-account.md) made the last resort depend on the balance, where a false one had not stopped it. If endpoints differ on that, a proof decides, but any one endpoint of the linked chain can prevent a proof by showing a false client.
A liar on each chain then had the lowest word count. However rich the account, packets stopped and each pair was left 2 million gas, for good. That is too little for an unnamed client with two older ones.

Two things were mended. An unproven word no longer replaces a balance that was proven or that every endpoint gave, so liars who begin at the handoff gain nothing. And while the balance is in doubt, each pair has its whole part.
`TestALowBalanceThatCannotBeDisprovenTakesNothingThatWasSure` failed on both counts before.

**What is left.** A courier that starts among such liars has only the parts, and they are not renewed. It raises `no_funds` at once, and says that its endpoints differ. `TestALiarOnEachChainCannotHideARichAccount` is marked as expected to fail.
By reading, if `clients` are not named and the oldest live one is a stranger's, of a false chain, one liar can prove any balance, low or high.

No rule serves both this and C22. Let one pair of endpoints show two chains on which the account is rich, and another pair two on which it holds only the reserve. A courier has no trusted header, and sees the same whichever pair is honest.
What it signs is valid on the true chain either way. If it pays beyond the first pair's part, it may be emptying the account. If not, it may be leaving a rich one unused.
The reserve is kept since C22 was worse: it took one liar, and an account as modest as the guide advises.

**Cost.** While the balance is in doubt, an account that holds less than its reserve is not divided, and liars can empty it. Nor is a withdrawal seen then. `no_funds` is raised in both cases.

**Closed:** [a courier starts only with named clients](named-clients.md). Names alone did not cure it; a trusted block, which the same command writes, did. The marked test passes, also with a liar that runs a whole false chain. Without a usable `trust`, the limit above remains.

## A `trust` that had lapsed

A `trust` lasted 14 days on every chain, so former validators could forge a balance where unbonding is shorter. Nothing reported that it had lapsed, and only `name-clients` renewed it.

**Fix.** A block is trusted for the unbonding period that is proven in its own state, which is stored beside it. With no proof it lasts a day. A courier that has no usable block takes one that all its endpoints have, as `name-clients` does, and shows `no_trust` until they agree.
Two other sources of the period fell by argument. The shortest that any endpoint names would let one liar end the trust. One that is proven at the tip could be forged together with that tip.

**Tests.** `TestACheckpointLapsesWithItsChainsUnbondingPeriod` was marked, and passes. `TestALapsedCheckpointIsARiskUntilAllEndpointsAgreeOnAnother`. `TestAConsumersUnbondingPeriodCountsOnlyIfItIsProven` reads the period from a store that is laid out as a consumer's.

**Cost.** One proof of each endpoint every ten minutes. A `trust` that is over a day old at its first use, and whose state is pruned, now needs all endpoints to agree.

**Still open.** While no endpoint can prove the balance, the lowest word counts, by the argument above. `TestALiarCannotHideFundsThatNoEndpointProves` is marked.

At first an outage of all endpoints also showed `no_trust` (links5/4). It now leaves that risk as it was.
