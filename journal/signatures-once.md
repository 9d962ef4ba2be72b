# Each signature once, on any node

## The problem

The default node's pool verified an ordinary signature with libsecp256k1, in 46 µs. The block then verified it again with the SDK's Go code, in 167, under the application's lock.

## Options

| Option | Verdict |
|---|---|
| The SDK's build tag `libsecp256k1_sdk` | Each chain must change its build, and it still verifies twice. |
| `fastexec.Install` | The application must call it. |
| A type of key that remembers, in the state | The SDK charges gas by the key's Go type. |
| The node wraps the loaded ante handler, and has `IsSigverifyTx` say false for a signature that it knows to be good | Built first (30d52ed1), and unsafe |
| **A key that remembers, which only the SDK's `SigVerificationDecorator` sees** | Chosen |

**The flag** rests on an assumption: that a chain's handler leaves out nothing else for it, and verifies against the key in `x/auth`'s store. No probe can show that, since a rule may name one account.
A chain for which it was false had to set an option, or its blocks accepted what it should have refused. The pool used the flag too, and the option did not reach there. Now only `fastexec.Install` uses it, which an application must call.

**The key** assumes nothing about the handler. That runs in full and chooses the key and the bytes, and what is remembered is only that this key has signed these bytes with this signature. A refusal is always the SDK's own.
Its price is in `internal/compat/cosmos/decorators.go`. The SDK keeps a handler's decorators only in a closure, which the node reads with package `unsafe`, after it has checked the layout. It first knew that closure by its code's address, which failed: the compiler copies it into each caller.
A handler with a function around it, such as cosmos/evm's, gains nothing, and nor does a fork of the SDK. The pool's early verification is then wasted.

In `BenchmarkAnte`, three runs on a busy machine, the SDK's whole handler took 294 to 313 µs by itself, 77 to 82 with the flag, and 76 to 95 with the key. So about 96% of the gain is kept. That was not measured on a running node.

## Figures

These were taken with the flag. One default validator, on 3 cores of a crowded machine, with one run of each:

| | µs for a payment | A second | `deliverTx`'s share |
|---|---|---|---|
| Before | 2,030 | 685 | 20% |
| With this alone | 1,864 | 797 | 13% |
| With the new pool, index and store too | 846 | 1,805 | 24% |

**Uncompressed keys.** Verifying takes 46 µs with a compressed key and 40 with an uncompressed one, and to uncompress takes 6. The node keeps 32,768 of them, in about 5 MB.
So a known key saves 5 µs, and another costs half of one. On a real node that was lost in the noise: signatures were 21.9% and 22.3% of the profile with it, and 23.9% and 19.1% without.

## What is left

That last run kept only 1.5 cores busy, so the application's lock is the limit: executing is 26% of the profile, and the ante handler at admission 20%.

- Decoding is 6% in all. BaseApp decodes each transaction of a block twice, but a decoder cannot tell who is calling it, and the gain would be under 2%.
- Rechecks are 2.5%.
- Decoding accounts is 10%, nearly all under the lock. `fastexec.AccountCodec` is for that, but the application must give it to its keeper.
