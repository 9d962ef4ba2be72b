# A view for explorers

**The problem.** After a handoff, ping.pub joined x/staking's validators to `signing_infos`, and the two shared no key. By its code it showed the departed in red, no signer, and no proposer's name. tenderduty could not find a listed validator by an operator's address. [We had offered a query of our own](who-signs.md), which no explorer makes.

## Where to answer

| Option | Why not |
|---|---|
| Rewrite x/staking's queries in the application, as [x/slashing's](signing-infos.md) are | Wallets at the same address would offer delegations to validators that do not exist, and hide those that do. Every adopter would link it. |
| A second listener in our node | Most chains run a stock node. |
| Patch each explorer | There are dozens of forks of ping.pub alone. |
| **A proxy in the tool** | Chosen. Only this was built. |

It reads a height's facts once, by `abci_query`, since every node has that and it names the height that it answered for. Each answer is then a pure function from protobuf to protobuf. REST is the SDK's own generated gateway over those functions, so routes, parameters and JSON cannot drift. Under staking, a test requires the view and the node to give equal JSON for 61 requests.

A failure of the node is never passed through. That would be the easy fallback, and it would show the departed as bonded again, silently.

## Old blocks' proposers

| Option | |
|---|---|
| Ask the state of the old height | The fast node had pruned height 1 by height 425 of a practice network. Our first check assumed otherwise, and failed. |
| Read the plans in `History` | Only a list has its keys there. |
| Have the view remember | A view that starts after the handoff knows nothing, and two views would differ. |
| **The module records a key and name when it removes them** | Chosen: one write for each removal, and about 90 lines. x/staking's own removals are left to it. |

ping.pub names a proposer only among the bonded, as they were when the page was loaded. So the view keeps a key bonded until it has signed its last block, two after x/staking would drop it, and through an overlap. **Two cases stay unnamed in ping.pub's list of blocks,** as on any chain whose set changes: a page that was open across the handoff, and a fork that preloads 50 old blocks just after it.

We looked for a cure again before 0.4.0, in ping.pub's `useStakingStore` and `useFormatter`. Its list of blocks takes names from one answer, the bonded validators, which it fetches when the page is loaded.

| Case | Why the view cannot mend it |
|---|---|
| The page was loaded before the handoff | The answer has been given. It would have had to name validators that a later vote chooses, so no server can. To list a pending plan's validators as bonded would help only pages that were loaded since, and would show as signers some who may never be. |
| A fork lists old blocks | The answer would have to call former signers bonded. The same answer makes the page of uptime, and tenderduty reads the same status. Both would report missed blocks of a validator that has no turn to sign, which is the fault that the view is there to end. |
| Either, by the block | A header has only its proposer's address. To change that would falsify the block. |

So a page names every proposer from its loading until a new key enters the set, and a reload names the rest from then on. Every older proposer has its name among the inactive validators. `viewcheck.Check` requires both, for each block.

A provider sends no names, so the view asks it. A key that was replaced there over an unbonding period before the view started shows as its address.

## The operator's address of a signer that has no stake

| Option | |
|---|---|
| The payee's bytes, as `wiring.Validators` uses | Two signers may share a payee, a payee changes, and it may be a real validator, to which a delegation would then succeed. |
| The x/staking validator with the same key | Anyone can stake under any key, and would be shown with the signer's name and uptime. |
| The consensus address's bytes | Whoever has that key, or has stolen it, may own the account. |
| Another prefix, which no chain accepts | It is the safest, and by their code ping.pub and tenderduty would take it. The SDK's own parsers would not, and indexers in Go use those. |
| **Five fixed bytes, which bech32 spells `n0stake0`, and 15 of the first key's address** | Chosen. Nobody has its key, people can see what it is, and a transaction that names it can be found without decoding. |

## A wallet or relayer that is pointed at the view

| It could be led to | So the view |
|---|---|
| Delegate to a signer, or send coins to the "account" that ping.pub derives from the operator | Refuses to broadcast what names such an address. Sent elsewhere, the delegation fails, but **the coins are lost.** |
| Undelegate, since its validator looks inactive | Refuses changes of delegations outside staking, and says in the validator's details that its stake is still bonded |
| Compute a wrong yield or turnout | Leaves the pool true. An explorer that divides tokens by the pool gets wrong shares; ping.pub sums the validators. |
| Make a light client from made-up sets or periods | Leaves `HistoricalInfo`, the parameters and store queries true, and gives its own answers no proof |

To refuse every broadcast would be simpler, but ping.pub sends votes and transfers to the address that it reads from.

## What it costs

`go test -C lab ./viewcheck -run '^$' -bench . -benchtime 10x` has the real application, its state in memory, with as many validators staked as there are on the list. Node, view and client shared two cores, with 0.5% steal. The first query of a height includes the node's work, and later ones cost the node one small query for the height.

| Milliseconds, by REST | 200: first | 200: again | 2,000: first | 2,000: again |
|---|---|---|---|---|
| All bonded validators | 59 | 21 | 580 | 205 |
| One validator | 37 | 1.5 | 344 | 1.8 |
| All signing infos | 43 | 8 | 404 | 68 |
| One commission | 43 | 1.4 | 317 | 1.6 |
| Metrics of all | 58 | 13 | 425 | 142 |

Ten times the validators cost 7 to 11 times as much. An earlier run, on cores shared with tests, had 839 ms for the slowest. A query for one validator pays for the whole roster, which keeps each answer to one code path. A view that is asked at every block therefore adds about 40 ms of queries to each block of a node with 200 validators, and a stock node runs those under the lock that consensus needs. So put it in front of a full node, and not a validator.

## How it is tested

`lab/viewcheck` makes ping.pub's and tenderduty's queries, as read from their sources, and counts each signer's misses from the blocks themselves. The guides' networks run it under a list, staking, a followed chain, a provider and two modules, on stock nodes and ours. It also runs on wasmd with SDK 0.50, and in `make sdk54-test` and `make sdk55-test`.

**Neither tool itself was run.** The Go proxy refused tenderduty.
