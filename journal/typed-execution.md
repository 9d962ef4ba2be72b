# Typed execution

## The problem

At f060093 a payment cost a fast node 750 to 1,050 µs, of which decoding, admission and execution were 240 to 280. `fastexec.Ordinary` spared it the ante handler and the bank's keeper.
But it still went through the SDK's decoder twice, the SDK's ante handler at admission, a branch of the stores, and the message's handler, with 355 allocations in the block alone.

The floor, apart from the signature and the trees, is a few µs: 0.2 to parse, 0.5 to apply, and the writing of 1.6 kB of events. The aims were 3 µs to decode, 10 to admit and 7 to execute.

## The design

- **One strict parser** (`node/internal/mempool/typed`). It takes a field only in its place and in its shortest form. Bytes that are left over make the transaction the SDK's. It never refuses anything.
- **One ledger** of accounts and balances, as integers, with a list of changes to undo. It follows the ante handler and `SendCoins`, and charges for each read and write that the SDK would make. It serves blocks, admission and `Ordinary.Bank`, and replaces the earlier `draft`.
- **All cores** parse, verify, read state and write events, in batches of up to 32. The executing thread prepares a batch itself when it would otherwise wait.
- **A run of payments writes each key once.** The ledger is flushed and forgotten before any other transaction, so nothing has to know what that one touches.
- **A chain's own payment** says what it does after the transfer. For Larkspur's `MsgPay` that is a file of 50 lines.
- **Admission keeps no state.** It asks that the balance cover this fee once for each sequence up to this one. `CheckTx` runs no messages, so it never promised more than that a fee could be paid.

## Figures

`BenchmarkPayment`: 4 cores of a crowded machine, 200,000 accounts, Zipf 1.1, blocks of 2,000, signatures known. Ranges are of three alternate runs, all on the same store.
Execution includes reading the trees, and not writing them.

| To execute a transaction | CPU, µs | By the clock, µs | Allocations |
|---|---|---|---|
| The earlier `Ordinary` (a4e0e889) | 84 to 108 | 40 to 54 | 355 |
| Typed, flushing after each payment | 28 to 37 | 15 to 21 | 80 |
| **Typed, flushing after each run** | **18 to 25** | **6 to 9** | **30** |
| That, with 2% of other transactions (one run) | 35 | 17 | 47 |
| That, with 20% | 51 to 66 | 31 to 37 | 151 |
| The earlier one, with 20% | 101 to 115 | 58 to 65 | 422 |
| BaseApp, with 2%, verifying for itself (one run) | 303 | 287 | 970 |

The others are IBC transfers, pairs of payments, failures and amendments. Contract calls were not measured. The second row is the third with a `flush` after `keep`.
Parsing takes 0.7 µs, and admission 9 to 12 with its reads.

One real validator on 3 cores, with 2 million accounts, committed 9,562 payments a second, and 7,264 with a fifth of others: 76%, where half was needed. That is one run of each.

**Execution misses its 7 µs.** In that validator's profile it was 14% of 279 µs, or about 39. Of those, 13 went on reading trees, 11 on the serial thread, 4 on events, and 4 on handing reads over.
What is left is flat: no line has 1% of the node, and the dearest are first touches of a map or of fresh memory.

## What was tried, and wrong guesses

- **Reading ahead only to warm the store's cache** left the serial thread to descend each tree again. Workers now leave what they read under the block's cache (`multistore/readahead.go`).
  The small benchmark could not tell the difference from noise. On the real validator the serial part fell from 4.9% of the profile to 2.7%, and reads from 10% to 7%, in two runs of each.
- **Keeping the parsed transaction from admission to the block** was the plan. To find it again takes a hash and a cold lookup, which cost more in the cache of signatures than a second parse does. So a payment is verified once, and parsed twice.
- **64-bit balances,** as in the spike, would leave to the SDK anyone who holds 19 coins of 18 decimals. Amounts have 256 bits.
- **Taking `MsgSend` by its name** would pass over a chain's own bank module, a circuit breaker or a decoder, all of which the earlier shortcut still called. Each is now looked for, and has a test.
- **Several messages in a transaction** stay with BaseApp, since one that failed would run twice.
- **Keeping the ledger across other transactions** was not built. It needs a store that reports each access, and the mixed rate is met without it.

## How it is checked

Twins, with and without the shortcut, compare every result, event, unit of gas and app hash. `FuzzTypedExecution` sends blocks among twelve accounts, with balances that empty or overflow,
locked coins, a changed key, an old encoding of a balance, parameters that change in mid-block, and flipped bits. Whatever is admitted must also pass the SDK's ante handler.
CI runs three seeds. A hundred others on each of SDK 0.53, 0.54 and 0.55 showed no difference, in 360,000 transactions of which 130,000 went on the ledger. The later SDKs needed no new code of their own.

Eighteen faults were planted, one at a time, and four passed. Three of those now have tests: a ledger left unflushed before an empty last transaction, bytes left over in a message, and a bad denomination admitted.
The fourth removed the comparison of sender and key, which the comparison with the account's stored address repeats.
