# The standard node: checks by precedent

## The problem

`default-rate.toml` at 2,500 a second [missed its 3 s](headroom.md#two-cores-and-the-standard-node). In a profile of it on six cores, a payment had the application's lock for 156 µs in its block, and 105 in its check and rechecks.
Nine tenths of a check was the SDK's last six decorators, which take the fee, verify the signature and count the sequence. Taking the fee was half of that.

The record showed a second fault. Blocks had 2,350 payments each, until one ran late. The next had 1,083, 3,727, 821 and 3,894, and waits went from 1.4 s to 2.6.
A long block leaves little of the pause for checks, so the next is small, and the one after that has what both missed. Since a payment takes longer to execute than to check, each swing is wider than the last.

## What was weighed

With `recheck = true`, whatever is proposed must have passed the ante handler on the state of the last block. So one run for each payment lies between two blocks, wherever the others are put.
That is why [the five designs](one-pipeline.md#the-standard-node-misses-2500-a-second) gain so little.

| Design | By arithmetic | Verdict |
|---|---|---|
| Check on the block's own state, while it is saved | 9% of a block's time | An application may change that state at the commit. |
| Check beside the block, if the handler is the SDK's own | Nothing: the recheck costs as much as the check | The journal had this as the one large gain. It is that only without rechecks. |
| Check on several cores between blocks, with a mutex around the chain's own decorators | Half, with cores to spare | A decorator that holds its own lock across `next` would deadlock. |
| The fast node's typed ante handler | All of it | The application must ask for it, and it repeats the SDK's rules for gas. |
| **Let the SDK check the first transaction of each shape, and follow that** | Four fifths of a check | Chosen |

## The design

For a plain transaction of a `BaseAccount`, those six decorators write three values: the account, its balance and the fee collector's. Those are easy to work out. Gas and events depend only on the values' sizes, the denomination and x/auth's parameters, which we call the *shape*.
So [a decorator of ours](../node/internal/mempool/precedent) stands before them. It sees to the sequence, key, signature, price and funds. The SDK then runs the first transaction of a shape, which gives its gas and events, and shows whether the three values were foreseen rightly.
Later ones get those writes, that gas and those events. No rule for gas is written down here, so SDK 0.54 and 0.55 needed no code of their own.

- **The chain's own decorators still run,** in their places and under the lock, and find what they would have.
- **Every refusal is the SDK's,** since anything doubtful goes to it. No block, proposal or simulation is touched, so a mistake here could cost a transaction its place in a block, and never a wrong state.
- **It is used only if none of the chain's code is within those six:** no wrapped keeper, send restriction, fee market or price of keys. They must stand in a row, as in the SDK's handler and wasmd's. Any other chain gains nothing, and loses nothing.
- It serves CometBFT's mempool too, and a fast node whose application has decorators of its own.

`TestEveryVerdictGasEventAndWriteIsTheSDKs` sends 3,000 drawn transactions, good and bad, through a handler with and without it, and compares every error, the gas, each event and both stores.

**Against the swings,** a proposer's pause now lasts for up to 250 ms after its last block, while transactions are in line for their checks.
At first it checked them within `PrepareProposal` (f633ab84). That ended the swings too, but under consensus's lock, so that a saturated validator [never read its peers](bug-V191-deaf-while-executing.md).

## What it gained

| | The SDK's | By precedent |
|---|---|---|
| `BenchmarkCheck`, with decorators before and after as in wasmd, µs and allocations | 157, 535 | 35, 165 |
| A real node's checks and rechecks, in signatures' time | 2.1 | 0.67 |
| All its time under the lock, in the same unit | 4.5 | 3.1 |

The last two rows are from the profiles of `bench-payments --node standard --validators 1 --cores 4 --batch 10 --accounts 200000 --gb 0.1`, one run each, at 4% and 15% steal. A signature took about 75 µs on that crowded machine.

**No gain in throughput was shown.** That benchmark committed 2,235 a second before, at 4% steal, and 2,144 and 2,306 with these changes, at 15 to 16%.
`default-rate.toml` at 2,500 a second needs 16 cores, and has not been run with them.
