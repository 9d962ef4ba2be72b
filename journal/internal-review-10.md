# The tenth internal review: executing in BaseApp's place, and the changes around it

*Commits after 1fe8df1 that this entry names [were lost](README.md#commits-that-were-lost), and cannot be checked out.*

One reviewer, who had written none of it, read the shortcut that takes an ordinary transaction past BaseApp, line by line against SDK 0.53.9, and then
the other changes from a108aaa to e1c2917. Any difference from the SDK forks a chain on which some nodes have `execution = false`.

## What was found, and mended

| | What could happen | Why | The mend |
|---|---|---|---|
| 1 | **A node stopped, or computed a wrong app hash,** if it accepted one proposal, rejected a later round's, and then saw the first decided. One bad proposer could bring that about on any chain whose `ProcessProposal` ever rejects. | The SDK's optimistic execution throws away the first block's writes at the second proposal, and keeps its results. The flaw is the SDK's, and older than the shortcut, but the fast node turns that execution on. | After a rejection the wiring has BaseApp forget the results too, on either kind of node. |
| 2 | **A fork,** on a chain with a limit on block gas and a listed handler that recovers from running out of gas | The block was charged all that the transaction had consumed, and the SDK charges no more than its limit. None of Larkspur's handlers recovers. | It is charged as by the SDK. |
| 3 | A node panicked where a stock one fails a transaction, once the gas of a block with no limit overflowed | The block's meter was charged outside the `recover`. On Larkspur only absurd parameters get there. | A transaction is left to BaseApp unless the block has room for its whole limit. |
| 4 | A proposer could have nodes execute any number of transactions for no fee, after the block's gas was spent | The shortcut looked at the block's gas only afterwards. | The same. |
| 5 | A standard node dropped a good transaction that it had accepted, if the application's own mempool was full or allowed no replacement | To check it [as if new](#the-other-changes) also inserts it again. | That refusal no longer counts. |
| 6 | A relayer with two endpoints came back to the one that found everything redundant, for as long as anything else failed | It moved on once for each reason. | It moves on once. |
| 7 | At a full mempool, a payment could be told `account sequence mismatch` while its predecessor stood behind it in line | Its wait for room counted as its wait for the predecessor. | The second wait begins when the first ends. The author has since added that no payment gets that answer while the mempool is half full. |
| 8 | Anyone could hold up the line for room, 5 s at a time, with a bulky transaction | It kept the head of the line while smaller ones would have fitted. | Bulky ones do not queue. The author mended this (380826c). |

Each of the first seven has a test that failed before its mend. The eighth was found by reading. The shortcut also left out two of BaseApp's gauges, `tx_gas_used` and `tx_gas_wanted`. They are back, with no test.

## What held

The old fuzzer sent only `MsgPay`, nearly always spoilt, to stock IAVL, and no test had compared a `MsgTransfer` that succeeds. `FuzzBlocksAfterSeveralRounds` sends all four listed messages,
mostly good, over an open channel, with duplicates and empty transactions. It does so on both stores, with a limit on block gas and without, after up to three proposals that are accepted or rejected,
and with checks and simulations beside the execution. It compares every result, event and app hash. Its first seeds met finding 1. After the mends, 526 runs of 960 transactions each found no difference, nor did 148 of the old fuzzer.
One seed did fail, and the fault was the test's: it gave two blocks one hash if they differed only by an empty transaction. The package's tests pass under the race detector.

- **Only BaseApp can set off an execution.** The decoder knows a transaction by the address of a private copy, so a check, a simulation or a proposal handler that decodes the same bytes executes nothing.
- **Results cannot land in the wrong block or place.** Each execution replaces the last one's slots, and heartbeats come after them.
- **Other listeners** come after ours, and see the true results. An application that replaces the listeners loses only the shortcut.
- **The circuit breaker** in the message router is still asked. The one in an ante handler is not, but such a chain does not have the SDK's own ante handler, and may not use the shortcut.
- **A replay** is a block with no proposal before it, which most of the tests are.

## The figure

The reference said that `fastexec.Ordinary` takes a payment "in a third of the time", and not of what. The benchmark had nothing to compare with, and now has. These are three
alternating runs of 20,000 payments on four threads, with the commit, and with no signature known beforehand. The machine's load was 40 to 50 on 32 cores.

| | µs a payment | Allocations |
|---|---|---|
| `execution = false` | 389, 410, 408 | 1,016 |
| `fastexec.Install` and `AccountCodec`, by a passing edit of Larkspur | 148, 155, 162 | 838 |
| `fastexec.Ordinary` | 77, 90, 74 | 457 |

So it about halves what the other shortcuts leave, and all together take a fifth of the SDK's time. The reference now says the first.

## The other changes

These were read, and attacked only where the table above says so.

- **Checking as if new what blocks pass over** (32d59e3) had finding 5. It also sends the oldest megabyte to peers every 16 blocks for as long as one transaction is passed over, where the pauses used to double.
- **The relayer's turns** (39264b7) cannot jam: every batch ends its turn on every path, and a cancelled pass fails each in order. **Leaving an endpoint** (a5f133d) had finding 6.
- **Pacing dials** (78a26c9) counts only peers that the node itself lists and dials, so a stranger can neither grow its table nor use up a peer's allowance.
- **Checkpointing beside a joiner's last round trips** (b823727) loses nothing at a crash, since the changesets are in the log. A checkpoint's error now comes from the next commit.
- **[Writing without nodes](store-revisions.md)** (97cf144). A page is made only from a verified one, is never changed, and needs nothing on disk, so neither a reader nor a checkpoint can meet half of a write.
  Its two fuzzers against stock IAVL made over 800 runs each, and queries beside commits pass under the race detector. The bound on memory was read, and not measured.
- **An import's pace** (e1c2917) changes no promise about crashes: receipts are still written only after a sync of their own.
- **The RPC's own parser and encoders** (1c617fb, 89e544b) call the same handlers as the routes, and leave whatever they cannot parse to CometBFT. A call's cost is judged from the same parse that answers it.
- **A proposal that reads no state** (254b0f0) is wrong only about a sequence that a module has moved, which costs a failed transaction in a block. **The line for room** had findings 7 and 8.
- **The bystander's flag** (c54f920) is unsigned, but slows only the link of whoever sends it, and adds nothing to what a receipt says. The mempool's tests pass under the race detector.

## Tests that were changed

| Commit | Test | As strict as before? |
|---|---|---|
| a98e545 | `TestHeadersThatGoAheadAreChargedToThoseWhoNeedThem` | Yes. Five changes of the set make the headers, in place of a client that cannot skip, and the same exact bill is required. |
| a98e545 | `TestUpdatesOfAClientThatMayNotSkipHaveALimit` | Yes. A trust level of 3/4 is nearer the rule's bound of 2/3 than 1 was, and still no gas may be spent. Neither test now has a client that truly cannot skip. |
| 32d59e3 | `awaitSaved`, in the node's tests | Yes. It was only split in two. |
| b823727 | `TestHeavyChangesetsAreSavedSeldomAndThenSettled` | Yes, for a `Settle` that no longer waits. It requires the same checkpoints, and also that a stuck disk holds nothing up. |
| 42817a2 | `TestAnOrdinaryPaymentNeverReachesTheSDK`, removed | For the fee, its successor is stricter, since it watches a whole block. For the bank it was not: nothing showed that `SendCoins` still took its shortcut. That half is back. |
| 254b0f0, 89e544b, cf04aed, 380826c | The mempool's tests of fairness, of early clients and of bystanders, and the RPC's of compression | Yes. They follow a changed signature, constant or name, and require the same or more. |
| 97cf144 | `TestHeavyChangesetsAreSavedSeldomAndThenSettled` | Yes. Unsaved changes have twice the share of memory, so the test halves the memory to stand at the same point. |
| 97cf144, 9b0c4c2 | `TestAnExtraCheckpointIsMadeOnlyIfTheNextWouldComeTooLate` | Yes, for another rule. It still has a case on each side of each bound. |
| 9e59e2f | The archive's tests with strangers, which now dial again every second | **Nearly.** Every assertion stands. But they used to fail, by the way, if the archive itself hung up on an honest stranger, and would now pass. |
| This review | The twins of `fastexec`, `stuck_test.go` and `room_test.go` | The reviewer changed their helpers, and is no judge of that. No assertion was removed. |

## What is left

- Nothing checks that an application which calls `Ordinary.Install` has the SDK's own ante handler. The shortcut now passes over the whole handler, so a decorator that was added would be skipped in silence.
- An application that wraps the pre-blocker after `Install`, and decodes the block's transactions there, would execute them too early. `Install` must come last, and nothing checks that either.
- A listed message that fails is executed twice for one fee. A trace of the store has no `txHash` for what the shortcut wrote.
- A transaction that fails when it is checked as if new stays in the application's own mempool, if there is one, until the node proposes.
- Whoever keeps a mempool half full also keeps wallets from hearing that a payment's sequence is too high. They wait 8 s, and are told `catching up`.
- Finding 1 was shown on the application alone, and not in a rehearsal. It has not been reported to the SDK's maintainers.
