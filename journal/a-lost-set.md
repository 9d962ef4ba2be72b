# A set that is lost for good

## The problem

A chain that has lost a third of its voting power makes no block, so no plan can pass. In an internal review of 0.3.0, restarting on the survivors took edits to three places in an export: `consensus.validators`, the module's `active_set`, and the plan.
`genesis validate` passed two files that then failed in `InitChain`. No page said which chain id to take, or what becomes of the counterparties.

## What goes into the file

| Option | Why not, or why |
|---|---|
| Edit the list of the plan in power | History would say that governance approved a list which it never saw. It does nothing for staking, following or a provider, whose sources would offer the lost keys again in the first block. |
| A field in the module's genesis that overrides the set | Every adopter would link it, and 0.3.0's daemon would not know it. |
| **Append one more plan, for a list, as already settled** | It needs no line in the module. It works under every source, and a proposal that was drafted earlier is stale by its basis. |

The price is that a chain on staking comes back on a list, and needs one more vote to return. Its lost validators stay bonded until then.

A pending plan is cancelled, and so is one whose swap was committed but whose set never signed. Queued changes are dropped, and an overlap is ended. Each would have seated lost keys again.
The new plan has no handoff hash, since no header hands over to its set. Nodes already passed over such a plan. `status` did not, and asked for a block that the new chain never had.

The tool edits JSON that it only partly understands, since a chain has modules and sources of its own. It learns the survivors' names and payees by starting the daemon on the export as it is, and asking for `Signers`.
To read them from the export would have repeated each source's logic. To ask a stalled node would have made the file depend on which node was asked.

## What could go wrong if the lost come back

| Danger | What the command does |
|---|---|
| The survivors have already voted at the next height. Under the same id their new votes are double-signs, and the lost can finish another block with the first ones. | Refuses the old id. With another, no vote, transaction or evidence crosses, and the two networks refuse each other as peers. |
| The keys left out have a quorum, and resume the old chain. | Refuses, unless `--old-chain-may-resume` is given. Nothing can prevent it, and a wholly lost set leaves no other way. |
| The validators that are kept have a quorum. | Refuses: the chain can go on, and vote. |
| The export is behind a node. | Refuses. It asks every named node, and one that does not answer is a refusal too. |
| The export is behind a counterparty's client, so a packet that it has paid could be sent again. | Refuses. It reads the clients that the export's own connections name, since anyone can create one that claims any height. It warns of each link that it was given no node for. |
| An export keeps the first `genesis_time`, which dates the first block. That block could receive a packet which a counterparty has refunded as timed out. | Requires a time 30 s or more after the last block. It is a flag, so that everyone makes the same file. |
| A lower revision in the id | Refuses. ibc-go recovers a client only to a greater height. |
| A listed key has double-signed, resigned or been rotated away. | Refuses, since the trial shows the module removing it. |

Three things are left to people.

- **One more block.** Survivors may have precommitted the next block, and the lost may hold enough other votes to commit it on the old chain. Its header proves only the exported state, so no counterparty can be paid by it. But a client of a lost node may have seen its transactions committed. No surviving node can know.
- **The old clients.** Until one expires, keys with its trust level's share of the old set can feed it false headers. ibc-go lets governance recover a client only once it has expired or is frozen, so each link is down for up to a trusting period.
- **A false export.** The app hash cannot be computed from one. So each survivor exports for itself, and they compare hashes. The fields that an export copies from its own node are left out for that.

## The trial

`genesis validate` looks at each module alone. The command instead runs the daemon's `rehearsal serve`, which every adopter has, and gives it `InitChain` and three blocks over ABCI, with no key.
`start --with-comet=false` would do on a stock daemon, but our nodes refuse it. The state travels in one ABCI message, so an export must be under 2 GB.

### Its speed

`BenchmarkRecover` times the whole command on a state that has nothing but the list. With 200 validators it took 1.75 s on two busy cores. Most of that is the start of two daemons, so they start together, and the validators' own part is about a tenth.
Each row below is three runs of five commands, taken in turn on two cores of a crowded machine, with no steal.

| With 200 validators | CPU seconds | Seconds |
|---|---|---|
| Before | 1.44 to 2.06 | 1.18 to 1.54 |
| Only an ABCI client of our own | 1.29 to 1.38 | 1.07 to 1.21 |
| Only `GOGC=400` for the daemons, if the export is under 4 MB | 1.33 to 1.72 | 1.08 to 1.28 |
| Only a Larkspur that builds no module's commands for `rehearsal` | 1.32 to 1.87 | 1.04 to 1.36 |
| The first two, which serve any chain's daemon | 0.91 to 1.16 | 0.69 to 0.98 |
| **All three** | **0.80 to 0.94** | **0.64 to 0.87** |

With all three, 4 validators take 0.73 to 0.85 CPU seconds, and 2,000 take 1.48 to 1.75. The time on the clock is whatever the cores' other work makes it: 4 validators once took 1.7 s. A real state adds two imports of it.

The client was a surprise. A run that was held open for a profile used a whole core while it slept. CometBFT's socket client starts a timer of 20 ns, and one that fires before it is stopped repeats until somebody reads it. We made a client for each try to connect, and nobody reads a failed one's.
Our first fix made only one client. A test then hung for good: the daemon had refused the genesis and hung up, and by its source that client can lose a call that it is given as it stops. Ours writes a call and reads its answer. Rehearsals of a team's daemon use it too.

About a quarter of a daemon's work is the SDK's merging of protobuf descriptors, once for each `BaseApp` that is built. That was left alone.

## Tests

`TestTheGuidesLeadThroughAChangeover` kills two of four listed validators, on stock nodes and on ours, and follows [the guide](../docs/guides/lost-set.md). The lost then come back with their keys and data, and make no block.
On ours, an unmodified ibc-go chain recovers its client by a vote, and the same voucher crosses again. Real exports under a provider and under following are taken as far as the trial. `lab/e2e/recover_test.go` has the states in which a test cannot make a chain stall.
Packets in flight, remote signers and a restart on a new list were not run on a network.
