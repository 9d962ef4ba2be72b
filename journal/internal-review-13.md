# The thirteenth internal review: torn writes, and the promises from outside as the fixes came in

This review, independent of the fixes' authors, checked the promises as they stood at cd80966, with every node its own process on one machine. It did so as the fixes came in, and [again on the final code](#on-the-final-code).
**It found one new defect, [J21](bug-J21-half-of-the-events.md), which a fix had made, and which is mended.** No run showed a fork, a double vote, a wrong balance, a packet settled twice, or a lost yes on fast nodes.
On the final code, overloaded standard nodes broke the bound of 60 s, as cd80966 does too.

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

That is 23 seeds besides the two. Later, at c0eb883, 50 fresh seeds of 50 passed (337479810 to 337479859). Every wallet had paid again 5 to 39 s after the power came back, with up to six networks on five cores.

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

### As the later fixes came in

Each of these ran once, on five cores of a busy machine, and **passed both the audit and the checker.** The slowest payment is the rehearsal's own, from 30 s before L on, and includes the stalls that the faults cause.
The oldest answer is how long after the next block a node still served a state as the latest; the checker allows 5 s.

| Scenario | Nodes | Commit | Slowest payment | Oldest answer |
|---|---|---|---|---|
| `stalls-and-repairs`, which had shown J21 | mixed | f15523f | 21.3 s | 0.6 s |
| `long-cut`, likewise | standard | f15523f | 2.3 s | 2.6 s |
| `bad-disks`: empty, old and damaged disks, and crashes | mixed | f15523f | 5.9 s | 0.7 s |
| An RPC server that lies (below) | mixed | f15523f | 4.1 s | 0.2 s |
| `sets-at-the-handoff`: whole sets die at L | fast | 855a9ab | 17.1 s | 0.0 s |
| Four nodes are left behind by pruning, and killed seven times as they come back | mixed | 04cc3e4 | 5.3 s | 2.4 s |
| `damage-upon-damage`: nodes are damaged while they mend | fast | 04cc3e4 | 3.7 s | 0.1 s |
| `clocks-ahead`, after V10's fix | standard | 1d85bd8 | 1.9 s | 3.0 s |

For the run with a lying server, every node's `rpc_servers` named three proxies, while nodes joined, were wiped, rolled back, paused and cut off. One proxy spoiled 93 of its 150 answers, or tried to: some lies change nothing in a given answer.
It gave false heights, hashes, times, powers and priorities, bad or too few signatures, old blocks, nulls, and answers that were huge, cut short or never came. It never signed a false chain, and was asked only for commits, sets and parameters.
All joiners were ready in 25.5 s, and no node panicked.

Three runs had the audit alone. `disks` and `rough-joining` passed at 04cc3e4. At f15523f, a scenario whose link cannot cross L, and in which two validators restart, **failed 2.1, 2.8, 2.9, 3.2 and 3.8, as it must.**

**One run failed that should not have.** Another review ran `clocks-ahead` on standard nodes with only two cores, after V10's fix. Payments waited 98 s, which fails 4.1, and the checker gave no verdict. cd80966 failed in the same way there, with 118 s.
So the cores are the likely cause, and the run above had five.

### On the final code

That is c0eb883. Each ran once. These nine passed both the audit and the checker, and **a tenth failed the audit.**

| Scenario | Nodes | Slowest payment | Oldest answer |
|---|---|---|---|
| `parted-at-the-last-block`: the sets are parted at L; later, disks are lost in a stall | mixed | 33.7 s | 2.7 s |
| `cut-together` | standard | 16.1 s | 2.8 s |
| `sets-at-the-handoff` | mixed | 18.2 s | 0.9 s |
| `bad-disks` | fast | 1.9 s | 0.1 s |
| `brief-cuts-and-churn`: pairs are cut off or paused while the power moves | standard | 5.4 s | 2.8 s |
| `starved`: full nodes lack bandwidth, or hear late | fast | 3.4 s | 2.7 s |
| `liars-and-lost-disks`: nodes join among peers that lie and equivocate | standard | 6.4 s | 0.1 s |
| `strangers-and-faults` | fast | 14.9 s | 2.3 s |
| `contracts-and-faults`, on the CosmWasm chain | mixed | 10.5 s | 2.1 s |

**`full-mempools` on standard nodes failed 4.1, 4.3 and 3.8.** 1,948 transactions waited over 60 s, the slowest 127 s, and 55 packets with time to spare were not received. All 19,315 payments were saved, and the checker found no wrong answer.
By mistake it ran without the limit of 600 on mempools that the scenario asks for, so hardly anything was turned away. Its bursts outrun its 80 KB blocks on purpose. A backlog of 7,000 grew while the old set left and the new one was cut, crashed and paused; some blocks were far from full meanwhile.
cd80966, run once in the same way, also failed 4.1, with 86 s, and 2.9, 3.2 and 3.8. So the failure is not new, but the wait may have grown. **The cause has not been traced, and no test shows it.**
With the limit, the final code **failed the audit too** (4.1): the slowest payment waited 82 s, and the load met 12,290 refusals. The checker passed.
To make time for those, `clocks-ahead` on fast nodes was stopped before its load began.

Two things passed that a wallet should know of. A few yeses were lost, which the checker allows only for `broadcast_tx_async`, or where a fault stopped the node that gave the yes and not all nodes are fast: at most 14 in a run that passed.
And in three such runs with stalls, one to three of the load's transactions failed in their blocks. The audit allows that only for a packet that could no longer be sent; they were not examined.

## The promises

Numbers are those of [the promises](../lab/audit/checks.md). "Held" means that no run broke it. These runs do not aim at [the bugs that are still open](../README.md#known-issues), and say nothing against them.

| | |
|---|---|
| **Broke** | **On the final code, 4.1, 4.3 and 3.8, on standard nodes with more load than the blocks held.** Before it 1.7, by J21, and 4.1 on two cores. At cd80966 also 1.7, 4.7 and 6.8 after losses of power, and that a query at a given height is always answered. |
| **Held on the final code, by the audit and from outside** | 1.1 to 1.9, 1.11, 2.1, 2.3, 2.4, 2.7, 3.1 to 3.6, 4.2, 6.5, 6.6 and 6.8. A fault costs no right answer, and a node that comes back catches up first. Damage is mended with no operator. Strangers, and peers that lie, cost only time. What [the node's page](../docs/reference/node.md) says of refusals, past heights, searches and subscriptions. |
| **Held on the final code, by the audit alone** | 1.10, 2.2, 2.5, 2.6, 2.9, 3.7, 4.4 to 4.7, 5.1 to 5.5, 6.1 to 6.4, 6.7 and 6.9 |
| **Held, but only before the last fixes** | Through losses of power: 1.3, 1.7, 6.1, 6.6 and 6.8; 1.10, as far as blocks' evidence shows; a set resumes with no operator, and its keys sign again; heartbeats and roll calls with remote signers. Shared validators and stock sentries. One lying RPC server of three costs only time. A node that pruning left behind comes back by itself. Abuse of gRPC and REST, at cd80966 alone. |
| **Not checked** | The full size and rate. 2.8 at 5,000 blocks behind. Couriers that lie. RPC servers that sign a false chain, or lie to an archive. Slow blocks, and nodes that find each other by seeds alone. A loss of power while a node fetches its state. Full disks, `convert-store`, the limits on memory and uploads, and hardware signers. The module's rules on cancelling, holding, punishing, paying and leaving. Couriers' budgets, the tools, the guides and other relayers. |

The failure of `full-mempools` is now [V13](bug-V13-full-mempools.md). Three more runs of each commit showed that it came with the fixes.
