# One source for three SDKs

**The problem.** We built on SDK 0.53 alone, and CosmWasm, the EVM and ibc-go had moved to 0.54. A trial port had left a generator, and a script that edited the tests by `sed`. Neither tree had been built since the node was restructured.

## Options

| Option | What the trial found |
|---|---|
| Build tags and `-modfile` | A chain's `go mod tidy` reads every tag, and raised a 0.53 chain to 0.54. |
| A core with adapters | `handoff` is that. The other 66,000 lines are among the SDK's and CometBFT's types. |
| A branch for each | Every fix three times |
| **Generated trees** | Four import prefixes, and small files for what differs |

The tool, the courier and the laboratory stay on 0.53, and reach a later chain as they would a team's own, by `--daemon`.

Nearly all of the module's tests took their incoming set from a provider, which did not build on the later SDKs. For a time those trees took it from a list instead (a4e0e889).
That found a fault on 0.53 too: with a list planned, refusing a forged heartbeat read the whole list, and cost 4.5 times as much gas for 40 validators as for 4. The signature is now checked first.

## What compiled, and was wrong

**Failures that pay nothing were unbounded.** A transaction that fails in the ante handler has its signature verified, to use up its sequence, and the block's gas meter bounded that. From 0.54 on the meter is off, so a block of 2,000,000 gas verified all 200 transactions that offered none.
To turn the meter on would rule out BlockSTM, and so in effect would a counter in the state. Instead a transaction may use the gas that it has taken of the block, or the nth an nth of the block's. That needs no shared state, and the sum grows only as the logarithm.

**The audit's replay differed at block 1.** CometBFT 0.39 adds a consensus parameter, which is stored even when empty, and the laboratory's 0.38 cannot send it. The daemon now completes the parameters for a replay.

**A rehearsal could not start from real data.** SDK 0.54 deletes the counter of accounts, so the laboratory numbered its own from zero, and met the chain's. It now goes by the index of numbers. wasmd 0.70's test found that.

**No node came back from an upgrade to 0.54,** though one to 0.55 worked, and so did one of unequal validators. CometBFT 0.38.27 changed the median that gives a block's time, and 0.39.4 has the older one. They differ when the powers split evenly, or a vote is nil, and the new binary then refused the block at which the old one had stopped. Reading the hooks had not shown it. The node now applies that block itself.

**CometBFT 0.40 crashed while catching up.** The trial saw it once, and lost the stack. `PopRequest` reads the time of the block that it has just verified, from a requester that drops the block if its peer goes. We dismiss peers often, but CometBFT's own timeouts do too, so to delay ours would not do.
The goroutine is CometBFT's, so nothing can recover. The last step before that read asks the evidence pool, which is an interface: ours puts the block back, as from a peer that never leaves. A block sync of our own would be cleaner, and was not tried.

**It also leaves block sync while behind,** once no block has come for between 0.6 of a block's time and 30 s. A node cannot go back without a restart, and package `catchup` already ends block sync by proofs. So that rule is turned off.

**A rotated key signed from H+4,** and not H+2, and two commits went unpaid. Staking gives CometBFT the new key two blocks before it records it. The offer now reads pending rotations, and votes are paid by whichever key signed.
Sharing fees among stakers had used the offer too, and with that change would have failed a block on the unrecorded key.

## New types of key

One validator that rotated to ML-DSA made the set unusable, so every update was held, and a tombstoned validator kept its power.

| Option | |
|---|---|
| Seat it | A light client that does not know the type cannot decode the set, so one validator could cut off a linked chain. Its signatures have 3,309 bytes, where heartbeats, leases and the signer's guard allow 128. Not built. |
| Refuse a plan while such a validator is bonded | One validator could veto a plan. |
| **Refuse the messages, and leave out a key that comes in anyway** | The rest of the set goes on. A plan goes by `pub_key_types`, which governance can mend in the same proposal. |

The price is that a chain with the module cannot have post-quantum consensus keys, even if it has no links.

## Tests that were wrong on the later SDKs

**`bond_denom`.** x/staking refuses a coin with no supply from 0.54 on, and on 0.55 one that is not the coin of `key_rotation_fee`. So three tests did not reach our guard. Their change now meets both rules.

**`ModuleAccounts`** makes up each account that does not exist yet, such as `interchainaccounts`. From 0.54 on, its number is a hash of the header's height and app hash, among other things.
An unmodified node gives a query at a past height its newest app hash, so its own answer for that height changes with every block. Ours gives the query that height's header.
`TestEveryAnswerIsAnUnmodifiedNodesOrATrueRefusal` now records what the unmodified node says while a height is its last, by all three routes, and later requires exactly that of ours.

## What it costs

CI's short form took 1,580 of a run's 17,200 s of CPU, with dependencies already compiled. Two rehearsals are 616 s of that, and they stay: a later hook compiled on both trees, and failed every node at its first round, since CometBFT 0.39 passes a value where 0.38 passed a pointer.
