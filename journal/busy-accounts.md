# Keeping a busy account's payments in order

*This is of CometBFT's mempool, which [the pool](pool.md) has since replaced.*

**Problem.** With a Zipf exponent of 1.1, one account sends over a tenth of all payments, many to a block. A node accepts
sequence n only if it has n-1, in its state or its mempool. CometBFT offers a transaction to each peer once, so a node
that misses one turns away all that follow, and is not asked again. The load must neither hide such trouble nor cause it.

**Options.** Only the last was built.

| Option | Against it |
|---|---|
| One payment in flight for each account | Caps an account at one a block; the wait would measure the client |
| The SDK's unordered transactions | Not what wallets send today, and would hide the problem from the rehearsal |
| Send each payment to every node | No user can; would hide gossip that fails at the handoff |
| Stay with one node; mend gaps when a payment is overdue | A gap costs two blocks before it is noticed |

A wallet moves only to a node that has executed everything that it has seen saved, and starts again from its oldest
pending payment. A payment that is in neither of the next two blocks is offered to up to three validators; the first
that lacks it gets the rest too.

**Result.** `demo.toml`, load average 94 on 32 cores: 3,496 payments, none refused or lost, slowest wait 2.79 s, and
35 resends that found the payment already there.

## What went wrong on the way

All runs were on an overloaded machine.

**"In a block" is not "saved".** The first run across a handoff left 125 of 3,514 payments stuck for good. Six payments
stood in blocks with a wrong-sequence error: stock CometBFT can list two transactions of one account in the wrong order.
Such a payment has not spent its number, but the wallet had dropped it, so every later one was refused (1,455 attempts).
The node now keeps the order. The wallet sends such a payment again, as any proposer may do this on purpose, and the
record counts it as refused.

**Resending made an overload worse.** Payments were also overdue after 2 s without a block. In `rough.toml`, with blocks
taking 5 to 15 s, 24,049 accepted broadcasts to the chain came with 45,236 duplicates and 20,159 that reached no fit node.
The slowest payment waited 50 s before it was first sent, presumably behind its own account's resends. Now time alone makes nothing
overdue, only 64 wallets search at once, and a search that finds nothing keeps its place for 2 s. I first blamed the slow
blocks on a snapshot; the logs show none. Proposals were timing out.

**A restarted node refused everything.** Killing all nodes for 5 s gave 204 refused payments, for a false signature or as
a consequence. Until its first commit after a start, the SDK checks transactions at height 0, which it takes for genesis,
where every account number is 0. A single node that restarts commits at once, so this shows only in a stall. Setting the
height in the ante handler cures it, but only for one application; instead the node now says that it is catching up until its
first block. With all nodes killed for 45 s, none of 5,234 payments was then refused or lost. The record has those answers
as "no reply" (3,585 of them), so they count in the wait and not as refusals. The linked chains are stock and still refuse.

**One node for all wallets starved the busiest.** At first every wallet began on the gateway's primary. At 320 payments a
second (640 in bursts), a third of them from one account, that account fell 6.7 s behind in the client, with a block every
second: a batch of ten took up to a second. A node checks transactions and answers queries under one lock, in turn, so the
busy account probably got one check for each of everybody else's. Wallets now start on the other validators in turn.

| Wallets on | Median wait | p99 | Slowest |
|---|---|---|---|
| The primary | 1.74 s | 8.15 s | 10.01 s |
| The other validators | 0.94 s | 1.61 s | 1.74 s |

One run each, across the switch, on a shared machine (load averages of 17 to 38). The first also had a relayer stuck on a
fault that was mended in between, so some of the difference may be that.

**Reading blocks one by one measured the client.** With the primary slowed by 400 ms and a block every 300 ms, the client saw
blocks up to 4.9 s after the observer did, and the lag grew for as long as the fault lasted. It now fetches up to 32 at once.
On one node with 50 ms between blocks and 100 ms of delay, the slowest wait in 6 s of load fell from 11.7 s to 1.1 s.

**Still open.** A wallet sends ten payments for each round trip, CometBFT's default limit on a batch, and does not leave a node
for being slow. With 200 ms of delay on its node, an account that sends more than 50 a second will fall behind.

## Schedule

Arrivals are evenly spaced, not Poisson, so that a short run offers exactly its rate. Every shard draws the whole schedule
and keeps its own senders, so that the traffic does not depend on the number of shards.
