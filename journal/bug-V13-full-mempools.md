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

With 156772d's queue and wallets, and 2, 3 and 4, the slowest payment waited 106 s in one run at 1e6bbf1. The rows below are of other code. The fixes of the [second attempt](#the-second-attempt) are those that the code has.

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

## The second attempt

It brought the slowest payment from 108 s to between 52 and 73 s. One run in three passed, so the bug is open. The scenario, its wallets and the audit are unchanged.

**Where the time went,** in the record of a run at 6c3ff3e. Only the five busiest accounts waited over 60 s.

- **Relays still failed,** in 0.63 of the 6.5 MB that blocks held during the backlog, which is room for 2,000 payments. A relayer judged the chain by how long its last transaction took, and `mempool is full` comes at once. So it dropped its caution just when that was needed.
- **A twentieth of the room was unused,** in blocks that ended at a large relay.
- **The room after a block was gone in 300 ms.** The busiest account's batch began with payments that the node held already, and each went to the back of the line. It owed 20 payments a second, and got about two.

**The fixes.**

- Only a success now shows a relayer that the chain is quick, and a full mempool shows that it is slow.
- A proposer fills the room that a large transaction leaves with later ones of other signers (`topup.go`).
- What the mempool holds already takes no turn in a batch, and after a transaction that is admitted the next keeps the place, for longer the longer the batch (`batches.go`).
  A refusal ends that, and so do 100 ms. Nothing is remembered, nobody waits for room, and none is kept for anybody, so the causes of F18 to F20 are not back.

| Every run, on 5 cores, with the outside checker | Slowest, in seconds | Whose | In perfect order |
|---|---|---|---|
| 6c3ff3e | 108 | The busiest account's | 44 |
| With the relayer's fix | 83 | The same | 35 |
| And full blocks, and room kept from short batches | 65 | The same | 35 |
| And no turn for what is held | 67 | The same | 30 |
| And up to 21 places in a row | 69 | A short batch's | 28 |
| No room kept, and up to 51 places in a row: the fixes above, but for a bound on searches of the mempool | 52, and passed | A light account's | 21 |
| The fixes above | 73 | The busiest account's. Three light ones waited 64 to 70 s. | 30 |
| The same, at aa0d0f5 | 60.2 | The busiest account's | 27 |
| The same, at 2235205 | 64 | Not traced | |

Keeping room from short batches was given up: one was refused about 60 times running. In a simple model that was fed these records, no rule that goes by a batch's length, or by when a hash was first refused, stayed reliably under 60 s.

**What is left.**

- The busiest account still has to reach the line before the room is gone. Serving accounts in the order of their oldest payment gave about 50 s in the model, if that age was known. A node could go by it only after checking a signature for which it has no room.
- A wallet whose payment got a yes just before every node crashed is slow to send it again (5 above). One was silent for 65 s, which no rule of admission can mend. A standard node would have to keep its mempool through a crash, as it now does through a stop. See [the third attempt](#the-third-attempt).

**What it costs.** A transaction may be saved before an earlier and larger one of another signer. A client may wait 100 ms, and one check, for each batch ahead of it that is being admitted. After `mempool is full`, the rest of a batch is not looked at.

## The third attempt

Nothing of it was kept. The scenario, its wallets and the audit were unchanged, and the machine's other cores were busy.

**Where the time went.** The slowest payments were due just before the crash, or in the burst before that. The busiest account's batch waited 0.2 to 0.3 s in the line after each block, and in five blocks running found the room gone.
A wallet whose yes the crash had lost asked again only every 8 to 20 s, and was told `mempool is full` up to five times running.

| Every run, on 5 cores, with the outside checker | Slowest, in seconds | Whose | In perfect order |
|---|---|---|---|
| Before [V46](bug-V46-one-late-block.md)'s fix | 50, and passed | A yes that the crash lost | 28 |
| The same | 77 | The same. The busiest account waited 75 s. | 33 |
| With that fix, as the code now is | 69 | The busiest account's | 33 |
| The same | 81 | The same. A yes that the crash lost waited 79 s. | 38 |
| The same | 67 | A yes that the crash lost | 25 |
| And a line of their own for batches of 100 | 77 | The same. The busiest account waited 54 s. | 31 |
| And the mempool saved twice a second, and all of it taken back after the crash | 113 | An account's with 39 payments in all | 48 |

These are too few to say whether V46's fix costs anything here.

- **The second line** moved the wait from the busiest accounts to middling ones, which went from 46 s to 58, and to 113 in the next run, whose blocks were slower from before the handoff.
- **Keeping the mempool through a crash** took the lost yeses out of the ten slowest accounts, but is not safe as it was tried. Two blocks are committed before a node that has crashed is sure of the tip, and the second has relays that it did not hold.
  So the rule for a stop would drop everything, and to keep it would bring [V34](bug-V34-refused-and-held-elsewhere.md) and [V41](bug-V41-a-successor-carried-over-a-stop.md), which are wrong answers, to every crash.
  A safe form would check each account's first on every state since, and pass none on until the node has caught up. That was not built, and would not help the busiest account.

## Tests

`TestARefusalForWantOfRoomKeepsExpiringPacketsOutOfTheNextBatch` in `internal/relay`, and those of `topup_test.go` and `batches_test.go` in `node`, were each seen to fail with their part of the second attempt taken out.

`TestAPacketThatWouldExpireInAFullMempoolIsNotSentWithOthers` and `TestTwoBatchesFitABlockThatHasRefusedOne` in `internal/relay` were each seen to fail with their fix taken out.
`TestStandardNodesOnFewCoresKeepNoPaymentWaitingBehindFullMempools`, in `lab/e2e` under the tag `slow`, runs the scenario at 100 payments a second, and is expected to fail. It has not been run since the second attempt.
