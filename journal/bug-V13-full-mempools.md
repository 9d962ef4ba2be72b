# V13. Payments wait over 60 s behind full mempools, on standard nodes (open)

**How it showed.** [The check from outside](internal-review-13.md) ran `full-mempools.toml`, whose bursts outrun its 80 KB blocks while nodes fail. The slowest payment waited 100 to 108 s at c0eb883,
and 44 to 53 s at cd80966. No payment was lost, and no answer was wrong.

**Why it came with V1's fix.** At cd80966 no relay got into these blocks. At 156772d, from the first burst on, 127 blocks had 8.3 MB of room: payments took 5.4, and relays and the checker's transactions 2.2.
So blocks were 91% full, and 4,600 payments were waiting at the peak. Dealt out in the order in which they were due, the same blocks would have kept none waiting over 42 s. The slowest waited 104 s.

**The causes.** Commit 80a8359 tried a cure for each. Only those of 3 and 4 remain.

1. **Room in a full mempool is a race,** run again after each block. The busiest account, with a thousand payments waiting, got three or four in at each try. Letting its batch through whole ([K5](bug-K5-few-cores.md)) was not enough:
   it still waited 107 s, and wallets with a single payment now lost the race for 80 s. So an account that found no room got a ticket, its request waited a little, and room went to the oldest ticket.
   That [lost payments at a stop](bug-F18-yes-while-stopping.md) and [let a forger shut wallets out](bug-F19-forged-tickets.md), which is worse than a long wait under overload. It was undone.
2. **A full mempool said "full" of a transaction that it held.** That cure went with the waiting list, and [V17](bug-V17-sent-again.md) brought another.
3. **Relays failed in their blocks,** and took 0.4 to 0.7 MB all the same: a packet in each had expired in the mempool. A relayer left such packets out only once a transaction had taken 5 s. It does now at 2.5 s, and 0.1 to 0.2 MB failed.
4. **Relays of over half a block had one each,** since CometBFT ends a block at the first transaction that does not fit. After a refusal for size, a relayer now keeps to a quarter of those messages, and not half.
5. **The rehearsal's wallets are slow to send again what a crash has lost.** Each has to win one of 64 places to search, and takes a refusal, or no answer, to mean that all is well. Some were silent for 20 to 50 s.
   They were made to send again sooner. An internal review judged that this eased the check of 4.1 after it had failed, and could hide lost payments, so it was undone.

The code as it now is has 156772d's queue and wallets, with 2, 3 and 4. In one run at 1e6bbf1 its slowest payment waited 106 s, so those three have not helped by themselves. The rows below are of other code.

| On 5 cores, with the outside checker | Slowest payment in each run, in seconds |
|---|---|
| 156772d | 104 |
| With K5's fix, since undone | 107 |
| And 3 and 4 | 75 |
| And 1 | 83, 53 |
| And 2 | 71, 89 |
| And part of 5, so with other wallets than the rows above | 61, 85. In the second, the crash lasted 13 s in place of 3. |
| All of it: 80a8359 | 65, 60.4. Both failed 4.1, for the busiest account alone. Perfect order would have meant 36 and 33. |

At 100 payments a second, with 1 to 4 and part of 5, blocks were 96% full, perfect order would have meant 53 s, and the slowest waited 120 s.

**What 3 and 4 cost.** Some packets with under 10 s to live are refunded that might have got through. A chain with small blocks gets more headers.

**Tests.** `TestAPacketThatWouldExpireInAFullMempoolIsNotSentWithOthers` and `TestTwoBatchesFitABlockThatHasRefusedOne` in `internal/relay` were each seen to fail with their fix taken out.
`TestStandardNodesOnFewCoresKeepNoPaymentWaitingBehindFullMempools`, in `lab/e2e` under the tag `slow`, runs the scenario at 100 payments a second, and is expected to fail.
