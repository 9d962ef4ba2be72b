# Two rules for transactions

A wallet takes any code but 0 to mean that its bytes will never take effect. Two open bugs broke that inside blocks. In [V26](bug-V26-revived-by-a-stock-node.md), a transaction
that fails for its fee keeps its sequence, and any proposer can run it after a top-up. In [F23](bug-F23-a-copy-takes-its-place.md), a padded copy pays the fee, uses the sequence and runs out of gas.
The module had left an adopter's transactions alone until now, so each rule had to show that no answer of a node could stand in for it.

## Why no answer cures them

- **V26.** Our nodes could withhold the failure until the sequence is used. But the code is in the block's results, which the next header commits to, and which stock nodes, subscriptions and
  `block_results` all serve. And a wallet that is told nothing waits for ever for a transaction that no mempool holds.
- **F23.** The harm is a change of state, in a block that is valid. A mempool can refuse the copy, but no proposer has to.

Where an answer does cure it, the chain's rules are as they were. That is a transaction that a block runs ahead of its turn, after its gas is spent, or for an account that does not exist yet.
To make those final would let a proposer erase any transaction ([F6](bug-F6-no-block-gas.md)), so our nodes give no code for them instead.

## Making a failure final

None of the options but the last was built.

| Option | Verdict |
|---|---|
| Store the hash of each failed transaction, and refuse it | State grows for free and for ever. An amino copy has another hash. A proposer erases a transaction by running it out of turn. |
| Let the ante handler succeed, and fail the messages through the router's circuit breaker | It would keep the events. But there is one slot for a breaker, and a chain that set its own afterwards would run the messages with no fee. |
| Write to the block's state through BaseApp's own context | Costs nothing on success, but is wrong under Block-STM. |
| **Run the chain's handler on a branch of its own, and after a failure run the SDK's steps for keys, signatures and sequences** | Chosen. |

BaseApp drops the branch that it gives the ante handler if that fails, so the rule writes that branch through itself. It drops the events too, so such a transaction cannot be found by `tx.acc_seq`.
We first thought that nodes could go by the account's sequence alone. A test then showed a node with no old blocks unable to tell this failure from a failed repeat of an older success, so the log now marks it.

V26's entry said that anyone could then use up another's sequence. They cannot if the signatures are verified first, but three cases took thought:

- **An amino signature does not cover the public key.** A stranger's key in a copy fails the handler, while the signature is good for the account's own key. Using the SDK's decorators, and no check of our own, refuses that.
- **An expired transaction** is well signed at the right sequence, and its wallet has probably signed a replacement. It keeps the sequence. It can never run anyway.
- **The work is free,** since the fee has failed. It is charged to the block's gas, and a transaction that finds none keeps its sequence.

What is new is that a proposer can spend a sequence with any unexpired transaction that its wallet signed, even one that could not pay. A wallet that signs two at one sequence never could choose which runs.

## Charging for what is signed

[F14](bug-F14-padding.md) had tried to refuse long encodings, which meant dictating to wallets. Charging for the shortest one refuses nothing. In direct mode only the envelope and the multisig's list of signatures
can vary. In amino mode everything can, so the body is encoded again from the descriptors, down through each `Any`. The Go types would not do: they write out empty fields, and keep an inner `Any`'s bytes.

`CheckTx` still charges for every byte, or anyone could fill blocks for nothing. Only a proposer gets padding free, and it could always fill its own block.

**A wrong turn.** The first version left public keys out of the count, since a stranger can add one that a wallet omitted. The test that compares gas showed a difference of 1,540 all the same, for the
account that the SDK reads when a key is offered. So it bought no equality, and changed the gas of every honest amino transaction. Keys are now counted.

The shortcuts of `fastexec` pass the ante handler by. They now take only a transaction in direct mode with no padding, for which both rules do nothing.

## What it costs

A payment that goes through BaseApp makes 1,023 allocations in place of 995, for the branch and the second reading of its envelope (`BenchmarkPayment/stock`, three runs each, alternating).
On a very busy machine it took 526 to 602 µs, against 479 to 548, which is too noisy to give a figure. A payment on the shortcut meets neither rule.

## What is left

[A review](internal-review-20-chain.md) found two ways to pad that this missed, now closed, and limits beyond these.

- A copy has another hash.
- A copy can still cost more gas than an amino original that omits its public key, or whose amino form hides a difference, as it does white space in a contract's JSON.
- A transaction in another sign mode than the SDK's default three, or of another kind, as an EVM's is, keeps its sequence when it fails.
