# Rehearsing a daemon that we have never seen

The problem: a rehearsal ran only Larkspur, which the laboratory links and knows by heart. A team could practise the size of its changeover, but
not find out whether its own application survives one. [The guide](../docs/guides/rehearsing.md#with-your-own-chain) says what `--daemon` and `--state` do. This is why.
The runs below are single ones, on a 32-core machine that was busy with other rehearsals.

## Learning about the daemon

| Way | Why not, or why |
|---|---|
| A file in which the team describes its chain | It would be wrong in ways that show only minutes into a run, and most of it is in the binary already. |
| The daemon's ordinary commands: `init`, `genesis add-genesis-account`, `gentx`, `keys` | None is sure to be there. Our own example has none but `keys`, and nothing tells of stores or module versions. |
| **One hidden command that the node package adds** | Every daemon that has adopted the library has it, and one that lacks it has not. |

The command has three verbs: describe the application, encode messages, and serve it over ABCI in a scratch folder. The last does most of the work.
A fee cannot be asked for, since every fee module has queries of its own and an ante handler needs none. But it can be tried. So the laboratory
founds the chain once with no node, and offers payments at prices that rise tenfold, in each denomination that the genesis or a refusal names. On a daemon that we
made awkward on purpose (its own prefixes, coin type 330, 18 decimals, and fees of 3 a unit of gas in a coin that its genesis never mentions) that took 1.2 s in all. The same trial
measures gas, simulates the team's messages, and finds what no list shows: parameters that turn interchain accounts off, a missing route for IBC v2, vote extensions.
And the audit replays blocks through the same verb.

A team's messages are encoded once, by its daemon, with stand-ins as long as what will replace them. Protobuf descriptors would have allowed blanks of any length,
but they do not describe the SDK's JSON, in which CosmWasm's messages and decimals are written their own way.

## Making the fork

| Way | Why not, or why |
|---|---|
| Export the state, and start from that genesis | Many daemons cannot export, a large state takes hours, and what is tested is the export. |
| Copy the entries into a chain that starts at height 1 | The audit would have needed no change. But unbondings, rewards and contracts all remember heights. |
| The SDK's `in-place-testnet` | It needs code in each application, and puts a command that destroys a node's state into the binary that validators run. |
| **Rewrite a copy from the laboratory, with the SDK's stock keepers** | A database names its own stores, so no application is needed to open it. No daemon has the code, so no accident can run it. |

These were weighed and not built. The price of the last is that a chain's own staking hooks do not hear of the new validators.

We jail the real validators and make new ones, where others swap the keys of the largest. A scenario says how many validators there are and how much power each has, and
with the real ones out of the bonded set, one holder passes any proposal. The fork's genesis file names the rewritten state by its app hash and has none of its own, so
CometBFT starts on it as on any chain with an initial height. Its chain id and keys are drawn from the real state's hash as well as the seed. With the seed alone, a fork of what an earlier
rehearsal left would have had that chain's very keys.

## What went wrong

- **A chain whose first block is above height 1 never committed it.** The wait at the old set's last block took the next height for 1, and dropped every peer's precommit as early.
  That was a bug of the node, and would have stopped any chain that restarts from an export. No test had started real nodes above height 1.
- **A chain that started from genesis stored version 0 for x/staking,** so its next upgrade would have failed. The check that data and daemon are of one version found it, minutes after
  a change to the wiring had brought it in.
- We took it that CometBFT saves its first state whenever it has none. It does so only after `InitChain`, and the first fork panicked. The laboratory now writes it.
- New nodes chose a checkpoint of the real chain's, for which the fork has no header, and were still trying two minutes later. The rewriting now ends with a checkpoint.
- New nodes then waited for the events of the real chain's acknowledgements, which nobody has. A real one gives up after five minutes, and a fork's now after ten seconds.
- The audit turned stake into power with the SDK's default of a million, and failed a correct handoff on the chain with 18 decimals.
- With IBC but no provider source, the packets on the link to the hub were never carried: couriers serve that link for the source alone. Such a chain now has no link to the hub.
- A node that is killed in its commit has the next height in some stores, and rewriting those panicked. We thought of that before a run met it.
- A chain without IBC has no links to open, so it was surveyed at height 2, of which the SDK proves nothing.

## The runs

Each fork is of the home that a new validator had at the end of the fresh run, after the chain had changed hands. Every run here passed its audit, with every block replayed on the daemon itself.

| Daemon | What it is there for | The slowest payment: fresh | Forked |
|---|---|---|---|
| `examples/adopter` | No `init`, no x/mint, stock IAVL; a template | 0.44 s | 0.41 s |
| wasmd, with the patch | Its own prefix and genesis, the chunked store, a folder of contracts beside the data | 1.29 s | 2.23 s |
| `examples/pricefeed` | depinject, vote extensions, no IBC; two handoffs, with `wipe`, `crash` and `skew` | 3.04 s | 3.46 s |
| The awkward one | Hermes, strangers that attack, `equivocate`, `lie` and `delegate`; to the hub and back | 0.96 s | 0.94 s |
| `larkspurd-wasm` | A fee market, mixed kinds of node, IBC v2, rescue | 1.18 s | 1.34 s |
| The awkward one, without the provider source | IBC, but no hub | 1.44 s | not run |

The fork of `examples/pricefeed` also passed as two hosts on one machine, each of which made its own copy. Larkspur's own daemon, with fast nodes, passed on a fork of 300 MB, which took 2 s to copy, try and rewrite.

## What is left

- No run has shown a wiped node of a fork waiting for a snapshot, which it must since it cannot start from genesis: in each, one was offered in time.
- The largest state that was forked is 300 MB, which is 160 MB on disk. Nothing was forked from a public chain, or from PebbleDB.
- A team's node cannot serve false chunks or claim false readiness, so `lie` tests less than on Larkspur.
- A message that needs something set up first, such as a contract, can be sent only on a fork that has it.
- A fork's new nodes have no blocks from before the fork to archive, so they are ready sooner than real ones would be.
- An audit that is not given the daemon takes the last replay's word, since a record must not be able to name a program to run.
