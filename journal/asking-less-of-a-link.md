# Asking less of a linked chain

## The problem

A profile of the stock node behind [K15](bug-K15-backlog.md) showed 36% of its one thread in RPC and JSON, and 10% in running transactions. The aim was 500 messages a second. **It is missed, and K15 stays open.**

## The floor

In the last run below, over two profiles of 30 s, the node spent 21 to 30% of its CPU checking and executing, and 17 to 19% indexing and compacting. No relayer can spare it those.
That is about 0.28 cores at 270 messages a second, so one thread bounds the pace near 1,000.

## What was built

| Change | What keeps a liar from gaining |
|---|---|
| A batch of 16 or more is confirmed from state: its sequence is used, and every message's effect shows. | Any doubt goes to the receipt, which was as easy to forge. Ordered channels and closings always use it. |
| The usual acknowledgement is assumed if its hash is in state. | A false hash fails its proof, and the event is then sought like a forged one. |
| Transfers are rebuilt from the messages in blocks, unless those are mostly of other transactions. | A packet is kept only if it has the committed hash. The rest are left to the index. |
| One in eight like batches of plain transfers is simulated. | The gas is capped. One shortfall ends sampling for ten minutes. A courier never samples under a budget. |

The cost: a batch that fails while a rival delivers all of it counts as delivered, and a rival may be noticed seven batches later.

## Figures

Each is one run, on a 32-core machine at a load of 80 to 120. The linked chain still has one thread.

| `backlog.toml` | Cores | Messages a second | Best 30 s | Outcome |
|---|---|---|---|---|
| Before | 5 | 229 | 320 | Not cleared after 142 s; stopped before its audit |
| All but the rebuilding, at the same time | 5 | 278 | 411 | **Failed:** 1,189 findings under 3.2; the last message came after 124 s |
| All, at the same time | 5 | | | Void: another test had the same cores, and the chain itself stalled |
| All | 4 | 221 | 308 | **Not cleared** after 139 s; stopped |
| All, with 2 + 2 validators in place of 4 + 5 | 4 | 317 | 410 | Passed, after 114 s. That is an easier scenario. |

| `BenchmarkClearingABacklog`, on 4 cores | Packets a second |
|---|---|
| Before | 410, 377 |
| All | 534, 551 |
| Without the sampling | 446 |
| Without confirming from state | 553 |
| Without the rebuilding | 577 |

So only the sampling shows a gain by itself there, where the nodes have threads to spare. The guessed acknowledgement was not measured apart.
The rebuilding's only evidence is the start of a backlog: 750 and 1,750 messages in the first 10 s, against none without it, and 430 before.

Events still take 12 to 14% of the node. We did not find whose requests those are; the rehearsal's observer reads every block's results.
The node used only 0.65 of its thread, and passes leave gaps of 6 to 9 s. To overlap them is the next thing to try again.

## The scenario had changed under us

`behind = 90` counts blocks, and fast nodes now make them four times as often under load. The relayer woke after 25 s, amid the load, and cleared 107 messages a second.
It now also sleeps for 90 times `block_time`, which is the least that it used to. That is a change of the instrument, and every row above has it.

## The new recipient

A linked chain had logged a panic in `SetAccount`, which looked like too little gas. We could not make it that: a new account adds 13,600 gas to 73,000, and the margin is a third.
But between a block's execution and its commit, a stock node simulates with the block's accounts and an older account number, and panics on the clash.
`TestAPaymentToANewAccountCanBeSimulatedWhileBlocksMakeOthers` showed that in two runs of three. An account now tries again.
The transfer module panics again over a panic, with a nil pointer, as it does when gas runs out, so the two look alike. We did not have the first log to compare.

## Couriers

A courier went from 0.24 cores to 0.75 at a handoff under 4,000 payments a second. It was not profiled. But from then on it relays rewards, which a module sends outside any transaction, and it decoded the whole block's results to find each.

| Reading one such packet, among 2,000 payments | |
|---|---|
| By CometBFT's client | 1,336 ms, 221 MB |
| Skipping the payments of a stock node's answer | 547 ms |
| With `without_txs`, of our node | 0.2 ms |

`block_search` still gives that block whole. A courier also read the provider's channels at every block, and now does so once a second.
At 800 payments a second the two together took it from 0.120 cores to 0.038 before the handoff, and from 0.134 to 0.051 after. 4,000 was not run again.
