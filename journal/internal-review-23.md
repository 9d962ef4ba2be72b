# The twenty-third internal review: the promises, from outside

Before 0.2.0, a reviewer who wrote none of the code recorded what clients sent and got back while nodes failed under load. `lab/review` and the audit judged each run.
**All seven runs passed. None of 29,443 yeses was found lost, and no answer was shown to be wrong. The check is narrower than was planned:** time ran out before the runs with strangers, long cuts, peak traffic and the outside checker.

## Every run

All are at 6fd644ef, each run once, on four cores, with the scenario's own seed, limits and load: 20 to 40 payments a second, bursts of 160 in `one-copy-left`, and the checker's wallets. The machine's load average was 35 to 77.
*Full* is a mempool of 300. Yeses are the checker's own. The slowest wait is in seconds, for the checker's wallets and for the rehearsal's, and mostly spans a stall that the scenario makes.

| Scenario | Nodes | SDK | Yeses | Lost | Slowest |
|---|---|---|---|---|---|
| `one-copy-left`, full | Fast | 0.53 | 3,474 | 0 | 19.5, 20.8 |
| `one-copy-left`, full | Standard | 0.53 | 4,164 | 0 | 25.9, 26.0 |
| `one-copy-left`, CometBFT's mempool | Standard | 0.53 | 4,813 | 0 | 27.0, 25.7 |
| `one-copy-left`, by `--daemon` | Mixed | 0.55 | 2,943 | 0 | 24.3, 27.3 |
| `stalls-and-repairs` | Mixed | 0.53 | 3,533 | 0 | 21.3, 21.4 |
| `old-disks` | Fast | 0.53 | 3,938 | 0 | 1.3, 1.3 |
| `following` | Mixed | 0.53 | 6,578 | 0 | 12.6, 13.0 |

Blocks ran 29,349 of the yeses, and their signers voided 17 on purpose. The other 77 came due in a record's last 200 ms, and are not judged.
A change to how settings are saved (be838b45), which touches `internal/durable`, came later and is in no run.

## The promises

Numbers are those of [the promises](../lab/audit/checks.md).

| | Promises |
|---|---|
| Held | One block a height, with a quorum, and no double vote (1.1 to 1.6, 1.10). Results, lookups, searches and balances were true, and none was over 2.8 s old, also after old, empty and damaged disks (1.7 to 1.9, 5.1). A code is final (1.11, 6.5). Code 0 survives a node that is wiped, vanishes or stops cleanly, and a whole set's crash (4.2, 6.6). Light clients crossed L, and packets settled once (2, 3). No payment waited 60 s, and stalls ended with no operator (4). The set was its source's, also under `follow` (5.2 to 5.6). Every node that came back reached the tip (6.1). |
| Broke | None |
| Only touched | Nodes were stopped with SIGTERM under load, but no rule requires that a stopping node answers its waiting wallets. Joiners' reused buffers and slower gossip ran with 5 MB of state at most, and in sets of six at most. No cut lasted over 15 s, and nothing shows that a node was spared a restart because it was busy catching up. |
| Unchecked | **Strangers (6.7), and so the holding of them to spare cores. Faults at peak traffic, and so proposals of 5 MB. The outside checker, and `orphans`.** REST on SDK 0.55: that record has no broadcast by it, and the cause was not looked for. SDK 0.54. Fast nodes with CometBFT's mempool. A client 5,000 blocks behind (2.8), leaving a provider (5.5), a followed chain's fork or halt (5.7), contracts (6.4), kept history (6.8) and rescue (6.9). Power cuts, sentries, liars, remote signers, the EVM, and more than one machine. |

## What the shortening lost

The three pages were read beside their versions at 6aee823a.

| Page | Found |
|---|---|
| `promises.md` | Every numbered check and exemption is there, and as strict. |
| `trust.md` | Every limit is there. Five conditions are restored: any node's code 0 to `broadcast_tx_async` rests on a receipt; a list's keys stay trusted after L; readiness may not stay true; which stall a restarted validator cannot end; and who can forge a courier's balance. |
| `signing-guard.md` | Five are restored: two nodes with one key may double-sign in a stall, or before a first lease; the table's row for a third that has lost its sign state; the conditions of the wait of 5 or 15 s; when the wait for a lease doubles; and that a lost lock alone makes a validator wait behind unmodified nodes. |

One mismatch is older, and is left: 6.6 excuses the loss of both holders only for a standard node, while `trust.md` also excuses it for any node's asynchronous yes.
