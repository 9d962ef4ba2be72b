# Who governs after a handoff

## The problem

In an internal review of 0.3.0 the old validators unbonded after a handoff to a list, and the next proposal was rejected for want of votes. Only a proposal can replace a signer.

We took that for one fault, and for a permanent one. Reproducing it in `x/changeover/electorate_test.go` showed three, of which that is the mildest.

| The old validators | What x/gov does | Way out in 0.3.0 |
|---|---|---|
| Unbond | x/staking jails them, so their delegators' stake has no votes. With none bonded, every proposal is rejected. | Anyone creates a validator, which needs no node. Delegators redelegate to it, and vote at once. |
| Have all unbonded | **Whoever bonds one coin first has every vote,** unless others bond within the voting period. | None but watching |
| Switch off, stay bonded and stop voting | Nothing jails them, since they have no blocks to miss. Their silent delegators count against the quorum for good. | None, if too few vote by themselves |

No default can mend the last two. To make a quorum of people who do not vote, somebody else's votes must count, and that changes who governs.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Keep a validator bonded when its operator leaves | It was our first choice, since it changes nobody's votes. But it turns the first row into the third: the jailing is what takes silent stake out of the quorum. A return to staking would also seat validators that have no operator. |
| Count the votes of a jailed validator's delegators | It saves them one transaction. x/gov asks for the total without naming the proposal, so their stake would be in every quorum or in none. |
| A plan names a multisig that may also plan | It is about 15 lines, and needs no wiring. But upgrades and parameters stay stuck, and the first to bond still governs everything. |
| The module holds its own vote of the signers | It needs a store, messages and a tally. Explorers would show a proposal as rejected that was carried out. |
| x/gov's custom tally function | SDK 0.50 lacks it, and 0.53 still takes the quorum from staking's total. |
| Signers vote only the stake that has left | It needs a record of the stake at the handoff, and does nothing for the third row. |
| **The plan gives the signers a fixed number of votes** | One field, and no state of its own. |

x/gov takes its staking keeper as an interface of four methods, on every SDK from 0.50 to 0.55. `wiring.Electorate` stands in for it, and shows each payee as one more bonded validator.
So wallets vote as ever, and the live tally that they show is the final one.

**A number, and not a share.** With a fixed 40%, the one coin of the second row would have the other 60%. With a fixed number, the signers' share grows to the whole as stake leaves, and to outvote them takes real stake.
The tool turns `--signers-vote 40%` into the number, from today's stake. At 40% and the usual quorum of 33.4%, signers with 84% of the power make a quorum alone.

**x/gov has one entry for each account.** A payee may also operate a validator, so the two are merged, with shares added at the validator's own rate.
If that validator is jailed, x/gov would deduct its delegators' shares from the signer's entry, and they could cast the signer's votes many times over. So delegations that have no votes are hidden from it.
One shared entry to which every payee delegates has no such collisions, but would read the list again for each voter.

## What it costs

- An adopter adds two lines, or one with depinject. A chain without them refuses such a plan, and `propose` says so beforehand.
- An application that names the electorate in its config and forgets x/gov cannot be seen at the start. Its plan is refused after the vote, since no tally asked the electorate in that block.
- Signers with a third of the votes cast can veto the plan that would take their votes away. `propose` and `propose check` say so.
- A thief of a payee's key casts that one signer's votes.
- A provider's validators have no account on the chain, and so can have no votes.
- Inflation dilutes a fixed number. `status` shows the share, and warns again once it is under the quorum.
- **A plan without it has all three faults,** as on 0.3.0. `propose` warns of that.

## The warning

`status` warns if a fifth of the stake is not bonded, if the last proposal drew under 1.25 times the quorum, or if under a tenth of the supply has a vote. Those come from x/staking's and x/gov's own queries, so the module stores nothing for them.
Stake that drains slowly trips only the last. Validators that have stopped voting show only at the first proposal that they miss.

## Other releases of the SDK

`electorate_test.go` passes on 0.53, 0.54 and 0.55. On 0.50.11 a program that is not kept ran x/gov's own tally through the electorate, with no stake bonded: one signer of four missed the quorum, and three passed. No test in CI does that on 0.50.

## Figures

`BenchmarkSignersVotes`, five runs each on two cores of a busy machine. Every signer has voted.

| Signers | The tally | `Status` | A page of `History` |
|---|---|---|---|
| 200 | 23 ms | 10 ms | 0.6 ms |
| 2,000 | 136 ms | 85 ms | 3.1 ms |
