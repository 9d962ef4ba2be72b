# Internal review 32: the promises, before 0.4.0

10 January 2027. A tester that had written none of the code recorded what clients sent and got back while nodes failed under load. It judged the record against [the promises](../lab/audit/checks.md), [transactions](../docs/reference/transactions.md), [what clients are told](../node/internal/api/README.md), and the guides for [explorers](../docs/guides/explorers.md) and [membership](../docs/guides/membership.md).

**No fork, double-sign, loss or wrong answer was found in twelve runs. In the five runs of the final code, every promise that was checked held.** In the first runs, on starved cores, the 60 s bound broke once, and one refusal gave a false reason.

| Commit | Scenes | Load average, on 32 cores | Steal | Result |
|---|---|---|---|---|
| 2890f841 | Three kinds, ours, flood | 120 to 380 | 3 to 5% | Three kinds stalled for 74 s. Ours had the false reason. |
| 721f8ef1 | Three kinds, flood, large | 80 to 160 | 1 to 8% | Held |
| 47c1cc6b | Flood | 50 to 110 | 9% | Held. The slowest payment took 32 s. |
| bf2c277e, whose product is 47c1cc6b's | All four, and three kinds again | 25 to 50 | 1% | Held |

## What held on the final code

The five runs had five handoffs, 2,526 blocks on all their chains, and 258,732 transactions.

| Promise | Evidence |
|---|---|
| One block a height, the exact new set, and nothing runs twice | The audit passed all five. Replaying 638 blocks on stock IAVL gave the same states. |
| No double-sign, also after a wiped or an old disk | The audit found none by an honest key. Where a validator was told to equivocate, blocks had six pieces of evidence. |
| Code 0 means committed | Each of 14,794 is in a block. Asked at once, the same node gave the right height 9,507 times and the new sequence 9,439 times. It never denied either. |
| Any other code is final, and `has not kept` is true | None of the probe's 1,139 with a code is in a block, and none of 1,023 that were only refused. |
| [Checks by precedent](checks-by-precedent.md) change no verdict | All 7,581 flawed transactions were refused, on standard and fast nodes, and none is in a block. The application refused none of 8,182 good ones. |
| Reads are true, and the latest state is fresh | 29,909 matched the blocks. The oldest was 3.2 s old. The manual allows 3 s after a block is due, and the judge 5 s in all. |
| Nothing admitted waits over 60 s | Of 13,289, the slowest took 40 s, at a node that was partitioned for 40 s. One more, a `hasty` one, was lost in a crash, as the manual allows. |
| A flood, with a starved standard node | 6,560 a second were offered across the handoff, and 2,732 committed. The slowest payment took 27 s with resending, and 16 s from its admission. The starved node said `catching up`, and no call of the probe's was held for over 18 s. So [the last review's failure](internal-review-30.md#the-repeat) did not recur. |
| `no room` means an overload | It was not said in 18,929 answers outside the flood. |
| Links follow, and packets settle once | 24 light clients were checked, and 2,953 packets were received once, on transfer, ordered and IBC v2 channels. None was refunded. The first runs had 99 refunds, each made once. |
| Nobody can take another's seat or pay | Eight requests with a wrong key, a changed text, a replayed consent or another's name were refused in their blocks. The true one took effect, and nothing else changed. |
| The view | Its bonded validators were the signers, with their keys and powers. It refused a delegation to a made-up address. |

## What broke

**A stall of 74 s, at 2890f841.** It failed checks 3.8, 4.1, 4.3, 4.7 and 6.1, and the audit's check that blocks were pruned. 1,085 payments waited over 60 s. The slowest took 97 s, after a partition.

- Both stock nodes had fallen behind before any fault struck them, and then took 10 to 20 s for each block. One had 7,708 transactions in its mempool, and spent 64% of its CPU in CometBFT's rechecks. The lab allows a stock node 100,000, where the default is 5,000.
- The handoff went ahead with 75% ready. The scene then wiped a second validator and rolled back a third, as if the stock one were voting.
- The third took 46 s to execute 190 blocks again. The chain resumed as soon as it had, with no operator.

So half of the voting power was away, which the audit did not know. Nothing was changed for this, in the product or the scene. The scene held three times on less crowded cores. **A stock node that falls behind with a large mempool may stay behind until it is restarted,** and our nodes then keep the blocks that it lacks.

**One false reason, at 2890f841.** Under 100 to 300 transactions a second, a standard joiner that was about to become ready said `catching up, or cut off, so this node has not kept the transaction: the mempool has no room: the chain is overloaded`. The refusal was true, and the overload was not. It is of [V190](bug-V190-no-room-after-catching-up.md)'s kind, and its cause was not traced.
aed9ad65 makes more such refusals begin with `catching up`. This one did already, so it can probably recur.

## Two full nodes that said `catching up` on an idle chain

In a test of the guides, at a load average of 430, they said so for 9 and 24 s while the validators went on. **The answer was true.** By the proposals' times, each was about 5 s behind when it began to refuse, and about 1 s behind when it stopped.
They were slow to gain because they were starved, and that build lacked the fix for [V191](bug-V191-deaf-while-executing.md). The logs cannot tell which mattered more. Each also had its own address among its persistent peers, and dialled itself about once a second.

## The method

Each scene is a rehearsal with three records: the audit's, that of [`changeover-review`](../lab/review/README.md), and a probe's. The second reads every block from every node, so it was left out of the flood and the large set. Neither outside client paid or read balances at a stock node.

| Scene, and seed | Network and load | Faults, in seconds from the handoff |
|---|---|---|
| Three kinds, 3201 | `node = "all"`, 4 to a list of 4, powers 103 to 100, 30 blocks kept, 60 varied a second | The second old validator is partitioned for 10 s before the plan, and for 40 s from +10. The first crashes a block before the handoff. New ones in turn: a pause of 8 s at +2, a kill at +16, a wipe at +28, a rollback at +52. An old one is rolled back at +30. |
| Ours, 3207 | `node = "mixed"`, 4 to a provider's 4, likewise, 100 a second with bursts of 300 | All old validators are killed before the plan, and for good two blocks after the handoff. A new one is paused for 8 s a block before it. Half are partitioned for 8 s at +14, one loses its whole disk at +28, all crash at +48, and one is rolled back at +62. |
| Flood, 3203 | Each set is a fast validator of power 100 and a standard one of 20, on one core each. `overload` is twice 3,300 for 65 s, and `patience` 5 s. | Two busy loops share the old standard node's core while the load lasts. It is killed at +8, and the new fast one is paused for 3 s at +15. |
| Large, 3204 | 32 fast validators, the least that set prevotes aside, to a list of 4, at 30 a second | One equivocates, and three are killed. The seven largest are paused for 5 s, and 17 others partitioned for 6 s. A quarter is killed a block before the handoff. |

The probe imports nothing of the product. It funds 2,500 accounts, reads each block, and has these clients at each of our nodes:

- Wallets send a payment, and resend it to any node after an error. A quarter give up for good at the first error, so that a late effect would show. After code 0 they ask the same node for the hash and the sequence.
- A `hasty` wallet uses each account once and never resends, which shows how long an admitted transaction waits.
- A wallet sends three flawed transactions of a good one's shape, then one with 35,000 to 75,000 gas, and then a good one. The flaws are the signature, chain id, account number, key, a high S, an altered body, a fee too low or over the balance, the denomination, the gas, the timeout, the memo and a used sequence.
- A reader asks for the status and a busy account's sequence three times a second.

Its judge caught each of 13 flaws that were planted in a record. In the first scene, one listed validator also used `edit-validator`, `resign` and `enact` against another, and ran `changeover view`.

The check itself changed twice. No second reader has checked either change.

- **The flood grew after runs that held.** The first missed the handoff, and the second offered only 1.2 times what was committed. In that one the busy loops outlasted the load, and the starved node took 150 s to return.
- **The membership script failed one run of the final code wrongly.** A node refused a query, so the first request was never sent. The script looked for the words to retry on in only the end of the error. It now reads all of it, and the scene was run once more.

## Not checked

Following a chain; overlaps; shedding; strangers; couriers' rescue; remote signers; contracts and the EVM; `changeover recover`; an accepted resignation or change of payee; the view's REST and gRPC; a stock node's answers to clients.
The states were 10 MB at most, so the store's caches never filled. The homes were in memory, so no disk lost unsynced writes.
Passing over a late proposer, batch verification and set-aside prevotes were in force, but the record does not show how often each acted, and no batch was given a false signature.
