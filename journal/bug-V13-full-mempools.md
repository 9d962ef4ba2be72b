# V13. Payments wait over 60 s behind full mempools, on standard nodes

**Fixed, narrowly:** its last four runs took 55 to 57 s of the 60. [One door](#with-one-door) had opened it again.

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

## The fourth attempt

Standard nodes now have [the pool](one-pool.md), and [a code 0 survives a crash](../docs/reference/transactions.md), so nothing waits for a wallet that believes a lost payment to be safe.
What was left was the order of admission. The scenario, its wallets and the audit were unchanged. All runs were on 4 cores, with the outside checker, while the machine's other cores were busy.

| Every run | Slowest, in seconds | Whose | In perfect order |
|---|---|---|---|
| A line by when the request came (f76df7ae, before it was merged) | 54 when a node died, 98 s into the load | The busiest account's | 24 until then |
| And a node remembers when it first saw a transaction (02b49a13) | 83 | A light account's. The busiest waited 81 s. | 51 |
| And listed peers share ages, and leave room to the oldest (d25a1afc) | 89 | A middling account's. The busiest waited 73 s. | 59 |
| And all of a batch ages from its arrival (16c1e95b) | 65 | The busiest account's. No other waited over 56 s. | 44 |
| And peers share accounts' backlogs (c9809c66) | 76 | A middling account's. The busiest waited 51 s. | 53 |
| And a backlog's pace of 40 ms in place of 25, as the code now is | **54, and the audit passed** | A middling account's. The busiest waited 50 s. | 40 |
| The same | 68 | A middling account's. The busiest waited 53 s. | 45 |

That pace was fitted to this scenario. Perfect order moves by 20 s from run to run, so these do not show what each step gains by itself. In the first run, a node died because the front end had edited the switch's own list of peers.

**What each step answers,** as seen in the run before it.

1. **A line with a time limit serves whoever is about to give up.** With thousands waiting, a request reached the front after nearly 5 s, or not at all. The busiest account got about 50 payments for each wait, and it owes 20 a second.
   So a refused transaction keeps its age, and a batch keeps the front of the line between its transactions. The ages are in a file, or after the crash the oldest would wait as long again.
2. **A full batch hides what is behind it.** Those later payments count as due at a fixed pace from the first. At first they could claim no more than 40 s, to bound a flood. That held back the busiest account just when it mattered, and bounded nothing, since a flood's real transactions age too.
3. **Wallets pick the next node at random.** The guess had been that they go round in turn. One waited 27 s at one node, and then began afresh at another. Nodes with young clients also took as much room as those with old ones.
4. **A batch's later transactions got their age only once the first had been refused,** and the crash came before that.
5. **A backlog was known only to the node that had seen it.** After the crash the busiest account went to another, and waited 25 s there.

Refusing a newcomer at once if the line was long, so that it would get an age at every node sooner, was in 02b49a13, and went once ages were shared.

**Why F18 to F20 are not back.** The front end gives no code 0 that a stop can lose. An age belongs to one transaction's bytes, which take room only if they pass their check, and lose the age if they fail it.
An account's backlog takes a good signature. No room is kept for anyone, and the line is let go after each check but for 3 ms. Queries stand back for checks.

**What is left.**

- **Time is lost that no order can make up.** A crash of 3 s stopped blocks for 13 to 15 s, the pause for 9 or 10, and each turn of an absent proposer took 3.7 s. Relays had a fifth of all room.
- **A node cannot know when a payment was due,** only when it was first sent. While the nodes were down, wallets sent nothing for 13 to 16 s, so all that fell due meanwhile has nearly one age.
- **The outside checker ran out of wallets** in every run, which fails it. Its queries took about a second in the first minute, by gRPC as by RPC, so it learnt its accounts' numbers too slowly. In the six whole runs it had one other complaint, of a refund "before its deadline", which was in order: the last block before the crash is dated after that deadline, and the checker saw it only after the restart.
  The scenario has not been run on more cores.

**What it costs.** Under an overload that lasts, a client that sends only once never gets in, where it used to have a chance. A listed peer can put transactions ahead, and keep a node's clients out of the second half of its mempool.

## With the queue bounded in time

After [that work](twice-the-load.md), the marked test's own scenario, at 100 payments a second, was run once on 4 cores at a1017826. **It failed 4.1:** five payments of 26,288 waited over 60 s, and the slowest 73 s.
The 99th percentile was 45 s across the switch and 48 s after it, none was lost, and every other check passed. Why those five fell behind the rest was not traced.

## The fix: make up the lost blocks

At 1f619321 the slowest waited 89 s, and **a perfect order would have given 60.2.** The load is 177 a second, and a block takes 205, less the relays' sixth. So whatever a stall leaves is never worked off. The earlier attempts had mostly been at the order.

A standard proposer now halves its pause while a whole block waits already, until the chain has made up what its stalls cost. It reads those from the times of the last 100 blocks, so a restart forgets nothing, and validators agree.
The fast node's rule was not used, since that can double what a chain mints, for good. This one makes no more blocks than a chain without the stall would have.

| On 4 cores | Slowest, in seconds | In perfect order | Payments | Calls |
|---|---|---|---|---|
| 1f619321 | 89 | 60 | 27,605 | 160,000 |
| With this, and [the bounded queue](a-bounded-queue.md) (127651e8) | **40, and passed** | 33 | 23,712 | 83,000 |

In the second the handoff came sooner, so its load was a seventh less. Unit tests shared the cores for part of each. The two changes were not run apart, but the order's share fell from 29 s to 7.

## With one door

[The door](one-door.md) replaced the line and the shared ages of the fourth attempt. Each row is one run of the slow test's command, on five crowded cores. 0.3.0 was not run beside them.

| The door | Slowest, s | In perfect order | Whose |
|---|---|---|---|
| No ages, and busy accounts weighed down | **62, and failed 4.1** | 36 | Five payments of light accounts |
| Ages on a fixed scale | **64, and failed 4.1** | 28 | The busiest account's. No other waited over 48 s. |
| Ages beside the oldest, as now; 22% steal, and the wallets were late too | **84, and failed 4.1** | 41 | Middling and light accounts' |

So the order costs 26 to 43 s, where the shared ages once cost 7. The door's model showed a gain from each step, and these runs do not: it has one node, and no crash.

The door's ages are now saved each second, and told to configured peers. These ran side by side, on five cores each:

| | Slowest, s | Steal |
|---|---|---|
| 419817b1, before the door | 48, and passed | 6% |
| The ages are saved, and not told | **64 and 90, and failed** | 10%, 5% |
| **Saved and told, as now** | 56 and 57, and passed | 11% |
| And new transactions give way to the oldest that any peer refuses, and a wait in vain counts as age. The commit before its revert has this. | 55 and 56, and passed | 9% |

The first guess was that the crash mattered most, so that saving would do. The record of a failed run showed a wallet refused 80 times by one node, while the others let newer payments in: nodes judge the same queue differently.
The last row was built for that. It gained nothing that two runs can show, so it was taken out. The door is still about 8 s worse here than the line that it replaced.

## Tests

`TestWalletsThatSendAgainAreNotLeftToTheEndOfABacklog`, in `node/internal/mempool/door`, tests the order. The tests of the second and fourth attempts went with the code that they tested.

`TestARefusalForWantOfRoomKeepsExpiringPacketsOutOfTheNextBatch` in `internal/tool/relay`, and those of `topup_test.go` and `batches_test.go` in `node`, were each seen to fail with their part of the second attempt taken out.

`TestAPacketThatWouldExpireInAFullMempoolIsNotSentWithOthers` and `TestTwoBatchesFitABlockThatHasRefusedOne` in `internal/tool/relay` were each seen to fail with their fix taken out.
`TestStandardNodesOnFewCoresKeepNoPaymentWaitingBehindFullMempools`, in `lab/e2e` under the tag `slow`, runs the scenario at 100 payments a second. Its command has passed once, as above. `arrears_test.go`, in `node/internal/rounds`, tests the fix.
