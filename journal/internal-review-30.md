# The thirtieth internal review: the promises, after the new admission, the door and the overlap

10 January 2027. A tester that had written none of the code recorded what clients sent and got back while nodes failed, and judged the record against [the promises](../lab/audit/checks.md), [transactions](../docs/reference/transactions.md), [the mempool](../node/internal/mempool/README.md) and [the signing guard](../docs/reference/signing-guard.md).
Five runs were of 0350494d, and eight of 4facc07f, with 5 to 23% steal. **No fork, double-sign, loss or wrong balance was found. The 60 s bound broke once, because lookups starved three nodes, and two refusals were untrue.** This review fixed neither.

## What broke

| Promise | Evidence |
|---|---|
| **4.1, 6.1, and an answer within a minute** | In one of three floods, the chain stalled for 54 s after the flood had ended. 658 payments took over 60 s, and the slowest 94 s. 411 broadcasts had no answer in 75 s. A standard node stopped answering for about a minute. Two fast ones lost their peers, used all of their one core and 1.9 and 3.7 GB, and were about 65 blocks behind when the run ended, two minutes later. |
| **`no room` means that the chain is overloaded** | A standard node said so twice under a light load, in the tenth of a second before it was seen ready after a wipe. The same payments ran when they were sent again. The cause was not found. |

### Lookups in a large block starve a node

The flood left blocks of 10,843 and 13,725 transactions. One wallet in six looks its payment up after code 0, as the manual says to, and all of a block's answers come at once.
On each of the three nodes, about 700 to 1,000 lookups timed out from when it hung. That run has no profile, so a smaller one tried lookups alone, on a fast validator with one core:

| 1,000 lookups at once, half by `GetTx` and half by `tx` with a proof | The block's transactions | Answered in 30 s | Blocks in 32 s, of about 35 | Peak memory |
|---|---|---|---|---|
| 4facc07f | 12,935 | 31 | 4 | 2.2 GB |
| 0.3.0, whose block was smaller | 5,975 | 565 | 10 | 1.9 GB |

So the flaw is not new. At 4facc07f, 85% of the CPU went to requests, and 69% to CometBFT's `Environment.Tx`, which loads the whole block and builds its Merkle tree for each proof. The SDK's `GetTx` always asks for one.

## What held

The recorder is [the last review's](internal-review-29.md), with new clients. It imports nothing of the product. Its judge caught all of 16 flaws that were planted in a record.
Fast and standard nodes ran side by side, and were killed, stopped, paused, partitioned and wiped. The counts are of 13 runs: 10 handoffs, 1,942 blocks, 742,866 broadcasts and 264,139 committed transactions.

| Promise | Evidence |
|---|---|
| One block a height, and nothing runs twice | 11,069 nodes' heads matched the verified chain. |
| No double-sign, also after `kill -9` of one, two or all validators, and with one key in two homes | No conflict among 14,762 votes, and no evidence in a block |
| Code 0 means committed | Each of 289,785 came after its block's first precommit, and that block has it. |
| No answer comes from a block that loses its round | 33 blocks had votes and then lost. None of 48,060 lookups after code 0 named a wrong height or denied the transaction. |
| Any other code is final | None of 1,963 ran. |
| Any order, duplicates, failing messages and empty accounts | 7,558 broadcasts were of shuffled runs, and 4,468 of accounts that ran out of funds. No account spent more than it had, and the rest of its transactions ran once it was refilled. |
| `has not kept` is true | Of 301,735 that were refused so and never sent again, none is in a block. |
| Heartbeats and relays get through an overload | Nodes of one core said `no room` 366,375 times, and never to a relay or a vote. All three handoffs came during the flood, and the validator that was killed in it voted again. |
| 60 s, in the other 12 runs | The slowest payment took 45 s in a flood, 41 s in a planned stall, and otherwise 24 s. |
| Pipelining, hang-ups and stops | 854 pipelined answers of code 0 came in order, beside 489 hang-ups. In 11 clean stops, all 25 waiting broadcasts were answered, and 56 that came in the next 2 s got code 0. |
| Reads | 63,843 balances and sequences matched the recorder's ledger at their heights, and 64,916 lookups and 1,617 searches matched the blocks. The oldest of 92,959 "latest" states was 3.1 s old; the manual says 3 s, and the judge allows 5. |
| Light clients and packets | All 308 accepted headers were true, and each client passed L. Each of 1,002 packets settled once, 275 by a refund. |
| The overlap, in three runs | L+1 had exactly the list. From L+2 each old seat had a power of 1, and none proposed. With half of the new set they made no block. |
| Killing all old seats delays nothing | The median payment went from 0.54 to 0.61 s, 0.51 to 0.55 s, and 0.76 to 0.72 s. The longest gap between blocks did not grow. The 90th percentile rose in one run, from 1.1 to 2.1 s, and fell in two. |

## Two flaws in the recorder

Both failed runs wrongly, and were mended. No second reader has checked these changes yet.

- It timed a payment until it had itself read the block, and in the first flood it fell over a minute behind. It now takes the time of the commit's last precommit, and counts a lost payment's 40 blocks from the chain's height. By the commits' times, that run's slowest payment took 45 s, and its 11 "lost" ones are in blocks.
- Two records ended less than a second after an account was refilled, so nine payments counted as never committed. The drain now waits for those, and both scenes then passed.

## Not checked

Stock nodes; handoffs to a hub or a followed chain; ordered channels and IBC v2; light clients across an overlap, and its pay, punishment and end; shedding; remote signers; dishonest validators; pruning and replay; the EVM; large states and sets.
No disk lost unsynced writes, and the homes were in memory, so **the order of the signer's syncs is untested:** `kill -9` leaves the page cache whole. The door's aim of a 2 s wait was not judged: in the floods the median was 2.2 to 4.7 s, with resending.

## The repeat

All six scenes ran again at 848cb904, with fresh seeds and 10 to 31% steal, after [the lookups were mended](bug-V179-a-blocks-lookups.md). **It did not pass.** Five scenes held, the lookups among them, and the false refusal did not recur. No fork, loss or wrong answer was found.

In the flood, 4,587 payments waited over 60 s. The one that was traced took 79 s. That is [K5](bug-K5-few-cores.md#beside-a-fast-proposer): a standard node of one core fell behind a fast proposer, and held its clients' calls until they gave up. The chain did not stall, and every node caught up.
