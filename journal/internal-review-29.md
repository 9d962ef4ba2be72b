# The twenty-ninth internal review: the promises, after code 0 came to mean committed

10 January 2027. A tester that had written none of the code recorded what clients sent and got back while nodes failed, and judged the record against [the promises](../lab/audit/checks.md) and [transactions](../docs/reference/transactions.md).
Eleven runs were of 4250c7f0, and five of 75055da9. **No fork, double-sign or loss was found. One answer was wrong, and on stock nodes packets could stay unsettled.** No fix below had been tried by this review when it was written.

## What broke

| Find | Evidence | Cause |
|---|---|---|
| Just after its own code 0, a node's `tx` said `not found up to height H-1` ([V177](bug-V177-not-found-after-code-0.md)). | 91 of 6,318 lookups, on standard and fast nodes | The broadcast is answered before the index has the block. `GetTx` waited for it, and `tx` did not. |
| **3.2, 3.8 and 6.9 on stock nodes:** no relayer's transaction entered a block again, and the courier logged nothing ([C91](bug-C91-one-stuck-endpoint.md)). | Three runs ended with 68, 48 and 14 packets unsettled, two to four minutes after the fault. None settled twice. | See below. |
| The audit failed a good run with `chain.full_node`, since that node had not pruned. | Both rehearsals | The check did not exempt it. d147d2e4 does. |

### A courier waits for a rival that is stuck

Hermes and the courier shared one stock endpoint. A restarted SDK node refuses transactions until its first block (`signature verification failed`), and CometBFT offers each to a peer only once.
So after all validators had restarted, Hermes's next transaction stayed in the endpoint's mempool, with every later one behind it. That much needs no plan, and none of our code.
The courier should then have rescued the packets. But its simulation sees the rival's waiting transactions, and `relayer.review` in `internal/tool/relay` gave way to them with no time limit. That is from reading the code, and fits what the smallest run showed:

| Two validators, restarted together | Result |
|---|---|
| Stock nodes | 48 packets were unsettled after 230 s. The endpoint held 31 transactions, all Hermes's, and the validators none. |
| The same, and then the endpoint is restarted | All 67 settled within 29 s. |
| Our nodes | All settled within 22 s. |

The third failure followed a 10 s partition of the endpoint alone. Its mempool was not inspected. A second endpoint was not tried.
My first guess was that the courier's own transaction was stuck, and would expire in 100 blocks. It had sent none.

## What held

The recorder imports nothing of the product. It verifies each commit and set itself, and pays and reads through every node. The counts are of its 14 runs: 12 handoffs, 3,237 blocks, 99,749 broadcasts and 36,438 committed transactions.

| Promise | Evidence |
|---|---|
| One block a height, and nothing runs twice | 16,930 nodes' heads matched the verified chain. No conflict among 22,534 votes, and no evidence in a block. |
| Code 0 means committed | Each of 40,246 came after its block's first precommit was signed, and that block has it. They came by `sync`, `async`, `commit`, `hasty`, batches, websockets, gRPC and REST. |
| Only a relay is answered at admission | 115 of 144 lone client updates were answered before their block, and none of 255 that also had a payment. |
| Any other code is final | None of 1,643 ran. |
| No old state is called the latest | The oldest of 58,786 was 3.7 s old. The judge allows 5 s, and the manual says 3 s. |
| Other reads | 25,623 balances and sequences, 24,571 lookups and 1,687 searches agreed with the verified blocks. |
| Only a notice sheds | A crashed validator kept its seat for 630 s, and a 16 s stall by a partition shed nobody. A clean stop that the quorum needed was shed, and blocks went on. |
| A ready quorum takes over | It did so without 2 of 7, and without 1 of 4, that would have proposed first. The first took 127 s, under a patience of 2 minutes, while the old set made blocks. |
| A second home with a local key stops | 20 exits with status 78: beside the holder, after its death, as the former holder, on waking, in a stall, and with a new disk. `take-key` worked each time that the holder stayed away. |
| A restarted validator resumes by itself | After kills, clean stops, a wiped `data`, and the whole set at once |
| Light clients follow | The counterparty accepted each L, and 654 headers matched the chain. |
| Each packet settles once | 2,204 packets, 463 of them refunded, but for the unsettled above |
| No wait over 60 s | The slowest was 38 s, in a run with an injected stall of 32 s. Two of 54 and 57 s were the recorder's: it counted from signing, 44 s or more before it sent them. |
| Stock nodes, and all three kinds together | Three handoffs each. No transaction was lost by wallets that resend, and the slowest waited 23 s. |

At H, the old set stopped cleanly while a new validator crashed, or both sets were split in half, or every validator was killed. Or the old set was killed just after L, and half of the new one paused.
Between handoffs, single nodes were killed, stopped, paused, partitioned and wiped at random. The load was 1 to 20 transactions a second with bursts of up to four times that, from Zipf senders, beside rivals, deadlines and batches.

Two rehearsals handed over to a provider, one on stock nodes and one on all three kinds, with a second client beside them that also relayed badly.
All of the audit's checks of the promises passed. That client judged 2,580 packets on unordered, ordered and v2 channels, and 1,068 client updates. Its slowest wait was 21 s. A stock node lost one transaction after code 0, which the manual allows.

The judge caught each of 12 flaws that were planted in a record, in two records.

## Limits

- The runs shared three to seven cores, which were idle for 9 to 20% of the time, and the host withheld 6 to 24% of their time. The first four runs have no such figures, and shared the machine with CI. V177's rate surely depends on that. The stuck packets do not, since blocks came on time.
- One run of the keys was abandoned, and counts only for its answers. Its script took a paused holder's last vote for the new home's, and woke the holder early. The holder kept the lease and the new home exited, as documented. Two other starts failed in their set-up, and are not counted.
- **Not checked:** remote signers and standbys, clones, restored disks, sentries, liars, wrong clocks, full mempools, pruned blocks under the recorder, `shed_after`, a followed chain, upgrades, the EVM, other SDKs, more than nine nodes, and high rates.

## The repeat

Another tester that had written none of the code made six of the runs again, once each, on 63aaee42 with seeds 563754 to 563759. **Three passed and three failed.** No set-up failed.
They had 5 handoffs, 994 blocks, 34,787 broadcasts and 10,628 committed transactions. The host withheld 27% of the 16 cores' time, and 10 to 47% in a run.

| Run | Result |
|---|---|
| Faults on our nodes, faults on all three kinds, and shedding | Passed. Each of 425 packets settled once. |
| Stock nodes under faults, and the stuck endpoint | **Failed** on packets alone, as C91 predicts: 33 of 118 and 68 of 112 were unsettled, and in the second run the recorder also reported two missing refunds. The mempools were not inspected. |
| A second home with a local key | **Failed:** two payments were never committed. All 26 expectations of its script held. |

Those two payments fell due 0.2 s and 1.7 s before the record ended. Each was sent once, and the node answered that it had not kept it. So the recorder stopped before their wallets could resend, and the record shows neither a loss nor that they would have been committed.
The recorder should wait for every wallet before it stops. Neither it nor the judge was changed, and the run was not made again.

V177 did not show in 1,863 lookups after code 0. No run had a fork, a double-sign, a packet settled twice, or a wrong one among 12,050 answers of code 0.
The oldest state called the latest was 3.3 s old, where the manual says 3 s and the judge allows 5 s. The slowest committed payment waited 41.5 s. The judge caught all 12 planted flaws.
The rehearsals with a provider were not repeated, and what is listed above as not checked still is not.
