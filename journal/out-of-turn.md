# What may go out of its turn

**The problem.** For the third time ([V112](bug-V112-a-predecessor-overtakes-its-funding.md), [V172](bug-V172-a-batch-spends-before-its-funding.md), [B103](bug-B103-a-spend-passes-its-funds.md)), a spend ran before the transfer that funded it, and lost its fee. The pool reorders on purpose, so that a flood holds up only itself and votes get through an overload. Each earlier fix found the funders of one kind of transaction on one path. 0.4.0 searched all waiting bytes for a proposer's address, and two of its four paths into a block did not ask.

## Filling a block

| Rule | What it gives up |
|---|---|
| Strict order of arrival | Any flood holds up everyone, and votes and relays wait behind an overload. |
| Find each spend's funders, on every path | It stays a guess. A contract, a refund or a withdrawal pays an account that it does not name. |
| Run the later transaction on the committed state | It is exact, but gives anyone free execution, on the proposer, just when it is short of CPU. |
| **Go out of turn only if the committed state pays for it** | A spend that needs earlier coins waits as long as on a stock node. |

The last was built. It asks nothing about the earlier transactions, so there is nothing to miss in them. It is in `turn.add`, which is the only way into a block, and holds for payments too. In 0.4.0 those could pass their funds in any backlog, and the specification only warned of it.

**What a transaction takes** is read from its encoding: every field that is a coin, at any depth. To decode it would give the same answer for any module, but the fast node never decodes a payment, and would have to do so for most of a block while it proposes. A mistake can only make a transaction wait: a multisend counts twice, and an undelegation counts coins that it does not spend. An amount that is not written as the SDK writes it is missed, which harms only whoever wrote it so.

**When it is asked.** A flag at admission was the first idea. It goes stale: once the funds are committed, the spend would still wait behind a flood of heavy transactions, for four blocks each. So the state is read as the block is filled, and only for a transaction that is not the oldest left. With no backlog that is only the few proposals and deposits.

**Those that wait must not starve.** Classes take turns, so two that wait in different classes could each hold the other's pass up, and move one step a block. A pass that goes by age therefore takes whatever came before such a transaction, of any class. The other passes skip it. At first they gave up once they had skipped a block's worth, which hid all that waited behind those ([B180](bug-B180-those-that-wait-hid-the-rest.md)).

| Benchmark, on 3 cores of a host at twice its capacity | 0.4.0, ms | Now, ms |
|---|---|---|
| `AProposalThatPassesABacklog`: 2,000 payments, most out of turn, from 41 accounts in memory | 0.3 to 0.4 | 5.3 to 7.1 |
| `AProposalFromAFullPool`: 90,000 made-up entries that name no coins | 13 to 17 | 12 to 15 |
| `ProposingFromABacklog`: 20,000 of those | 2.5 to 3.8 | 3.6 to 4.1 |

That is about 4 µs for each payment that goes out of turn, under the pool's lock. It was not measured on a large state, where admission has just read the same account and balance.

## Gossip

Four things changed the order on the way, and each is gone:

1. A client's transaction of over 1 KB was sent after the small ones.
2. So was one that a peer had asked for.
3. Entries were spread by whichever goroutine had filed them, in the order in which those woke.
4. With two paths, a node asked the second peer for a later transaction while the first was still bringing an earlier one.

For the fourth, three ways were weighed. To ask both peers for both costs the bytes that offers exist to save. To fetch freely, and hold a transaction until earlier offers have come, adds no round trip, but needs a second queue for each peer, and two peers' checkers can then wait for each other. **The node now stops at the first offer that another peer is bringing.** That deleted the list of offers that were put off. A transaction that only the second peer has can wait one round trip more at each hop, and a node leans more on whichever peer offers first. Neither was measured on many machines.

A flood of large transactions now delays small ones on the same link, as between stock nodes. The pool's own limits on them are unchanged.

**What can still pass.** A transaction that is dropped for want of room comes again later. One of over 4 MB goes by another channel. A client's new transaction is pushed while a peer that has just connected is still fetching older ones. And only coins count, so a transaction that needs an earlier grant, or a contract's tokens, can still pass it in a backlog.
