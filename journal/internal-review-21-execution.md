# The twenty-first internal review: execution, signatures and cross-chain validation

The reviewer wrote none of [typed execution](typed-execution.md), [verifying once](signatures-once.md) or [our own consumer](own-ccv.md). Nobody else has checked the mends.

## What broke

| Fault | Mend | Test |
|---|---|---|
| The default node told any ante handler to skip signatures, in blocks and in the pool. | [Only the arithmetic is spared](signatures-once.md). The option `OwnSignatureRules` is gone. | `TestAChainsOwnRulesForSignaturesStillHold`. The fault was known, and this was not run on the old code. |
| A typed `MsgSend` passed over code that an application had put around the bank's handler, as a `Configurator` can. That would fork the chain. | The node has the handler panic once, and requires that only the SDK is on the stack. | `TestTheLedgerStandsAsideForAnApplicationsOwnCode`, which failed before |
| Typed transactions were verified by the SDK's `SIGN_MODE_DIRECT`, even if the application had its own. | The handler's type is checked. | The same |
| A chain whose genesis file had no `ccvconsumer` section halted at its switch to a provider, and its export panicked. ICS had taken absent parameters for empty ones. | So do we. | `TestAChainWhoseGenesisHadNoConsumerSectionServesAProvider`, which failed before |

## What held by a run

- The tests of `fastexec` and `signed` passed under the race detector, once, before these mends.
- The authors' tests already draw vesting and module accounts, blocked addresses, send restrictions, parameters of `x/auth` and `x/bank` that change within a block, amounts of 255 bits, block gas limits, aborted proposals and the module's two rules.
- The new tests of signatures and typed execution pass on SDK 0.53, 0.54 and 0.55.

## What held only by reading

- No ledger, plan or read-ahead outlives one execution of a block, and the read-ahead is void from the tree's first write. What does outlive a block is keyed by its whole input.
- The typed parser takes no unordered transaction, so BaseApp executes those.
- The consumer's queue, retries, split of fees, payments, list of validators and keys are those of ICS 7.0.1. Neither release wrote ICS's map of heights, which our genesis could not read. No home of f060093 was opened for this review.

## Tests that were changed

- **The module's tests of the provider** have the same assertions. Alone they are weaker, since our encoder now feeds our decoder. With `ccv/ics_test.go` and `types/keys_test.go`, which hold the formats to ICS's, they are as strict. Those need ICS, and so SDK 0.53.
- **`fastexec`:** its author reports none eased. The reviewer read the main ones as they stand, and not their history.
- **By this review.** The pool's test that the flag was false now requires it to be true. `TestAnyApplicationIsSparedOnlyGoodSignatures` keeps its forgeries, and compares results with an empty memory and a full one. `WrapAnte` went with its test.
