# The twentieth internal review: the module's second version

The reviewer wrote none of it. It covers the migration, [the rules for transactions](rules-for-transactions.md), [notices](a-notice-of-leaving.md), [passing over](passing-over.md), and [the priorities in state](derived-priorities.md).
Each fault below was shown on the real application in one process, by a test in `x/changeover/copies_test.go` that failed before its fix. No fork or halt was found.

## What broke

| Fault | Seen | Fix |
|---|---|---|
| **F23 was still open for any amino transaction.** Padding that is not UTF-8 passes the SDK's decoders, but not ours, and we then charged for every byte. With V26's rule, such a copy used up the sequence at no cost to anyone. | 504,342 gas of 400,000 | What cannot be read counts for nothing. |
| **So it was by a second way.** The SDK checks each occurrence of an `Any` alone, and then merges them. A value that was checked as a payment is decoded as a public key, with an unknown field that we kept. | 504,382 gas | Unknown fields are dropped. |
| **Nested `Any`s took memory without bound,** before any gas was charged. The same trick passes the SDK's limit on depth, and each level copies all that it holds. | 1.05 GB allocated for 312 kB | Sixteen levels are counted. |
| **A sequence could be used with no mark in the result.** If the failure's own gas then overran the block's, BaseApp put its error in place of ours, and nodes would take it that nothing had changed. | At the edge of a block's gas | Such a transaction keeps its sequence. |

The first two had one root: the fall-back was the padded length, so every disagreement between decoders was a way to pad. The fall-back is now the short side. The price is that a signer who spoils a message on purpose
is not charged for its bytes in the block. `CheckTx` still makes its gas limit cover them, so it gets no more room than padding gave it already.

One more was found by reading, and has no test. A message's descriptor was looked up among all that the program links, so two builds of one chain could charge different gas for an `Any` that nothing unpacks. Only registered types are read now.

## What held

- **By a run.** A validator that restarts while another is dead is not shed into a stall, since the hold covers notices (`TestARestartBesideADeadValidatorDoesNotHaltTheChain`). The authors' tests of the migration, of notices,
  of using up another's sequence, and of `fastexec` against BaseApp pass with the fixes.
- **By reading.** No notice or heartbeat can be replayed over the other. No map's order reaches state. A failed trial writes nothing. The shortcuts take only what both rules leave alone. Evidence against an early seat cannot fail a block.
  The records of priorities neither leak nor go stale, and an empty set is refused before CometBFT's arithmetic could panic on it.
- **The tree for SDK 0.54** was generated, and not built. All that it imports is in it or in its `go.mod`, and its own files declare what their 0.53 twins do, but for tracing and metrics.

## The audit, and the tests that changed

Checks 1.6 and 5.2 had to be amended, and the bounds on early seats are the module's own. The audit was laxer than the module in one way that mattered: a validator that had never sent a heartbeat could be passed over
the moment the plan was approved. Silence now counts from the approval, and `neighbours.toml` passed once with that. It is still laxer in two: it does not check that those passed over stood in a long run of turns, or that an early seat had sent a heartbeat.

The replaced tests of V26 and F23 are as strict about the promises. Tests of what follows a shedding lose nothing by asking for 10 s. The test of small validators that fall silent at each arming did, so it now also runs with the default, and finds the swap within 1,800 one-second blocks.
The test of eight neighbours was given an old set of power 300, which is the stated limit.

## The limits

Those of passing over are accepted. So is J18's, as a limit of what was built and not as a proof: the journal itself names a cure for chains of our nodes. These are wider than was stated, all by reading:

- **The ten minutes are by the chain's clock, which runs through a halt.** Validators that miss the last commit before a long halt, such as an upgrade's, are shed if they miss ten blocks in all.
- **A restart during a plan costs slack.** Until its heartbeat lands, a third of those who remain can stall the chain, and then the validator that restarted cannot end the stall by coming back.
- **A sequence is used on the word of the account's own public key.** On a chain whose ante handler can revoke that key, as smart accounts do, its holder can still use up sequences, with a proposer's help.
- **A chain that refunds unused gas refunds padding too.**
- **A copy can also cost more** by repeating a message in a `oneof`, or by lengthening the type URL of an `Any` that nothing unpacks. Any such copy that runs out of gas uses up the sequence.
- **An unordered transaction** whose deadline is further off than the SDK's default ten minutes keeps its nonce when it fails.
- **A migrated plan keeps `max_absent_proposers` of six,** which does not keep check 4.3.
