# The thirteenth internal review: torn writes, and the promises from outside as the fixes came in

One reviewer, who wrote none of the fixes, checked the promises as they stood at cd80966, with every node its own process on one machine.
**It found one new defect, [J21](bug-J21-half-of-the-events.md), which a fix had made, and which is mended.** No run showed a fork, a double vote, a wrong balance, a packet settled twice, or a lost yes on fast nodes.

## Losses of power

[The test](../node/powerloss_linux_test.go) takes two to four validators through a handoff to two, while 40 wallets pay. All nodes lose power together four times: amid their writes to a drawn database, between a height's votes, at L, and amid their writes again.
A seed draws the kind of node, the store, and whether the keys are with remote signers. After each cut every wallet must pay again, and none repeats a payment to which a fast node said yes.
No height may ever have two blocks. In the end every node must have every block and saved payment, no block may hold evidence, and each new validator must sign.

[Its disk](../node/volatiledisk_linux_test.go) needs no hook in the node. The kernel holds each write and sync until the test has seen it, so the test knows what is not synced, and can kill a node just before any of them.
What was added to a file since its last sync is kept, dropped, cut at a page, zeroed from a page on, or given one page of zeros. An overwritten page may go back to what it was.
**It does not undo a creation, renaming or removal,** so it cannot see a missing sync of a folder. A seed fixes the draws, but not how the processes interleave, so a failure may not repeat.

| Commit | Seeds | Result |
|---|---|---|
| cd80966 | 0 to 3, in a first draft that aimed less well | 3 failed: every `state.db` ended in zeros, and the set stayed at `joining` |
| cd80966 | 0 to 11, in a second, with no holes | 1 did not resume from torn `application.db`s. In 2 and 3 a node that had mended itself no longer served its first block. 0, 6 and 11 got through all four cuts. The run was then stopped. |
| cd80966 | 0 and 3, the two that CI runs | **Both failed.** 0 did not resume from torn `application.db`s. In 3 a node never found a saved payment again. |
| f6baad7 | 24 to 27, with remote signers | Stopped, for a fault of the test: CometBFT's own signer never dials again once its node has died. It is now started with the node. |
| efbb0c4 | 24 to 27 with no holes, and 1000 to 1011 | All 16 passed, 12 of them with remote signers |
| 741846e | 2000 to 2002, 0 and 3 | Passed |
| 1633a09 | 3008 to 3011, 0 and 3 | Passed |
| 82c23cf, d81fc36 | 0 and 3 | Passed on each |

That is 23 seeds besides the two, and not yet the 50 of `make power`. Every wallet had paid again 5 to 39 s after the power came back, with up to six networks on five cores.

## From outside

A checker on stock CosmJS, which shares no code with the project and is not in this repository, paid through every node by RPC, gRPC and REST, read from every node all along, and judged its record. It never resends, and being cut off is no excuse for a stale answer.
The first three scenarios below are new, and are in [`lab/review/scenarios`](../lab/review/scenarios); `lab/review` itself has not been run on them. The last five had shown bugs at cd80966. No run was repeated for a pass.

| Scenario | Nodes | Commit | Audit | From outside |
|---|---|---|---|---|
| `shared-validators` | mixed | cd80966 | Passed | 26 refusals of a past height (V9). The checker first had to be taught that the sets may overlap. |
| | fast | 014d04b | Passed | Passed |
| `stock-sentries` | standard | cd80966 | Passed | 4 such refusals, and the checker ran out of wallets |
| | standard | c385002 | Passed | Passed |
| `stalls-and-repairs` | mixed | 0b4eaa5 | Passed | **One transaction with other events (J21)** |
| A stranger at gRPC and REST | mixed | cd80966 | Passed | Passed |
| `long-cut`: full nodes cut off together for 95 s | fast | 82c23cf | Passed | **Two such transactions (J21).** No stale answer, where there had been 1,347. |
| `clocks-ahead`: block times 25 s ahead | standard | c385002 | Passed | Passed |
| `small-blocks-and-couriers` | standard | c385002 | Passed | Passed |
| `cut-together`: minorities cut off and healed | mixed | 014d04b | Passed | Passed |
| `full-mempools` | fast | d81fc36 | Passed | Passed |

The stranger spent a minute on each of six validators, across the handoff. In all it opened 14,400 connections and never finished a request on them, and made 4,900 calls: malformed and deeply nested transactions, extreme heights and pages, and odd searches and paths.
BaseApp recovered from the panics that some caused. No block was over 1.2 s after the last. That was abuse and no flood, on a state of 5 MB.

## The promises

Numbers are those of [the promises](../docs/reference/promises.md).

| | |
|---|---|
| **Broke** | 1.7, by J21. At cd80966 also 1.7, 4.7 and 6.8 after losses of power, and that a query at a given height is always answered. |
| **Held after the fixes, by the audit and from outside** | 1.1 to 1.6, 1.8, 1.9, 1.11, 2.1, 2.3, 2.4, 2.7, 3.1 to 3.6, 3.8, 4.1, 4.2, 6.5, 6.6 and 6.8; 1.7 since J21 was mended. A fault costs no right answer, and a node that comes back catches up first. What [the node's page](../docs/reference/node.md) says of refusals, past heights, searches and subscriptions. |
| **Held through losses of power** | 1.3, 1.7, 6.1, 6.6 and 6.8; 1.10, as far as blocks' evidence shows; a set resumes with no operator, and its keys sign again; heartbeats and roll calls with remote signers |
| **Held, by the audit alone** | 1.10, 2.2, 2.5, 2.6, 2.9, 3.7, 4.3 to 4.7, 5.1 to 5.5, 6.1 to 6.3 and 6.9 |
| **Not checked** | The full size and rate. 2.8 and 6.4. 6.7 but for gRPC and REST, and those only before the fixes. RPC servers, peers and couriers that lie. A loss of power while a node fetches its state. Full disks, `convert-store`, the limits on memory and uploads, and hardware signers. The module's rules on cancelling, holding, punishing, paying and leaving. Couriers' budgets, the tools, the guides and other relayers. |
