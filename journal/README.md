# Journal

The journal has one entry for each decision: the problem, what was tried, the figures, and what failed. An entry tells of its own day, in that day's words and paths, and
is not rewritten. In older entries a "hub" is a provider chain, a "link" is an IBC counterparty, a "payment" is a transaction, and "saved" is committed.
[The documents](../docs/README.md) say what is true now. The reviews here were internal, by reviewers who had not written the code.

## Start with these

1. [The gate](gate.md) compares the rules for when to let the old validator set go.
2. [The old set's last block must outlive it](the-last-block.md) tells how a chain could end at its handoff, and what now prevents that.
3. [One module returns the set](one-module-returns-the-set.md) is why the module takes over from staking.
4. [Who may supply the provider's updates](hijacked-channels.md) shows how a stranger could have chosen the validators.
5. [The provider's newest set](the-hubs-newest-set.md) is a bug that convenient test settings hid.
6. [Shed until heard from](shed-until-heard.md) weighs a stall against safety, when old validators leave early.
7. [The signing guard](signing-guard.md) is how a node that has lost its disk avoids double-signing.
8. [The swarm](swarm.md) is how 180 validators sync 30 GB from each other.
9. [Two kinds of node](two-kinds-of-node.md) separates what every chain needs from what only a busy one does.
10. [Checks that can fail](checks-that-can-fail.md) is what the audit was missing while it passed.
11. [The baseline](baseline.md) measures this against Interchain Security's own changeover.
12. [Larkspur at full size](full-size.md) is the largest run, with every attempt.

## Known and still open

**Other people's chains.** [Adopting](../docs/adopting.md#what-is-not-supported) has the details of the first five.

- A post handler that expects a fee, as on Gaia, fails every heartbeat. The chain then never changes hands.
- An application built with depinject passes the wiring's checks, and then runs no begin or end blockers.
- A wrapped staking module is refused. Vote extensions that carry data, and proposals by lanes, are untested.
- The code needs Cosmos SDK 0.53, and does not compile against 0.54. `start` takes no flags of the chain's own, a chain without IBC was never seen to become ready, and `withprovider` clashes with Gaia's leftover types.
- A CosmWasm chain cannot use the swarm, and must trust a peer for its snapshot. That path [has not been run against wasmd](keeping-history.md#snapshot-extensions).
- A rehearsal runs only the example chain, so no team can rehearse its own daemon.
- Horcrux and hardware signers are untested, and so are [versions of Hermes after 1.11](installing-hermes.md), and a passage between two different providers.

**Speed and links.** [The figures](../docs/research/figures.md#where-it-fails) has the runs.

- **At peak traffic, above all across a wide-area network, the promise of 60 s is broken.** The slowest transaction waited 143 s. The gate does not look at the backlog before it opens.
- In that run some joining nodes' peers had dropped the changesets that they needed, and they were ready after 11 minutes, not 5.
- `rough.toml` fails on one 8-core machine, which it saturates. It [passes on 32 cores](both-kinds-checked.md) with either kind of node. One random seed in 151 failed likewise on 4 cores, and seeds with strangers need 8.
- Standard nodes carried 1,200 transactions a second across a handoff, [and not 1,600](both-kinds-checked.md#the-highest-rate-on-standard-nodes), with only two validators a side. A whole set that is down for 2 s costs a gap of about 10 s.
- A standard node once stalled for 30 s in block sync, and then caught up too slowly. Two possible causes of the stall are mended, and the slowness is unexplained.
- A relayer that wakes to a backlog of over 20,000 packets does not clear it within the audit's limit.
- Where relayers sleep or misbehave, up to half of all packets are refunded and ordered channels close. Couriers do not carry packets.
- While new nodes fetch 30 GB on one machine, the slowest 1% of transactions [sometimes wait 1.9 times as long](last-seconds-of-joining.md), where the aim is 1.5.
- The full-size run was made once, with fast nodes, on an earlier version. [The signed roll call](signed-roll-call.md#limits) has run on real nodes only with a handful of validators.

**Safety, at the edges.** [What you are trusting](../docs/trust.md#what-nobody-can-promise) has what no design could mend.

- If just one new validator has the old set's last block, and is destroyed together with the whole old set, [the chain ends](internal-review-4.md).
- Behind stock sentries [the signing guard is weaker](signed-roll-call.md#limits), and a stall may need an operator. A remote signer's warrant to answer roll calls never expires. For a minute after a start, a slow remote signer also delays the node's answers.
- Without `--peers`, `join` lists the RPC server's own node, and [then trusts it as listed](../docs/reference/joining.md#what-it-trusts), even for a snapshot extension.
- Proposer priorities are under no hash, so an RPC server [can mislead a joining node](evidence-pool.md#what-else-lies-beside-the-state) about them, as in CometBFT's own state sync.
- A node that is cut off [goes on answering queries](../docs/reference/node.md#how-it-knows-that-it-is-behind) for as long as it has peers that are cut off with it. One that was restarted meanwhile refuses for a minute, and then does the same. One that can get [no proof of a later height](proven-heights.md#what-is-left) takes the silence for a stall.

**Wallets and anonymous peers.**

- On a fast node, [a listed peer that lies](a-third-holds-it.md) can bring about a false yes to a broadcast, and one with a higher gas price [makes cheaper transactions wait for their block](what-a-wallet-is-told.md#what-is-left). Fees buy no priority there.
- A standard node, like a stock one, loses an accepted transaction if every node that holds it stops.
- Wallets get [three or four times as many errors](both-kinds-checked.md#wallets) as from a stock node, on transactions that are then never committed.
- A search for a hash that a pruning node has never seen is an error, where a stock node finds nothing.
- `strangers.toml`, in which anonymous peers attack every public node, passes on 32 cores with each kind of node. On one 8-core machine it passed with standard nodes and with fast ones, but saturated it with a mix. The attackers' volume was cut after its first failures (0008d6e). At [the earlier volume](../lab/scenarios/strangers-full-volume.toml) it has passed on 32 cores, and [collapses on 8](attacking-our-own-nodes.md#where-it-stands).
- If all the old set's public nodes run stock CometBFT, new nodes [cannot fill their archive](attacking-our-own-nodes.md#sentries-that-are-not-ours-and-seeds), and the chain never changes hands.
- A flood of forged votes fills a sentry's log, as on a stock node, and a joiner to which no listed peer offers state [can be held by a false snapshot](internal-review-6.md#what-is-left).
- [The same review](internal-review-6.md#what-is-left) saw four more weaknesses by reading, and did not try them. The worst is that a node in block sync can be given the old set's last block past the hold.
- Anonymous peers can still slow a node that lists no peers, in [the swarm](swarm-among-strangers.md#limits) and in [the mempool](mempool-among-strangers.md#what-is-left). Floods by volume, gRPC and REST [are not tested](../docs/reference/attacks.md#what-this-does-not-show).

**Tests and names.**

- The race detector still reports [one harmless write inside stock IAVL](both-kinds-checked.md#the-race-detector).
- The adoption test ends on standard nodes, so no test takes a stock chain to the fast parts. No scenario brings about a gateway's refusal that then takes effect; a unit test and a planted bug do.
- No rehearsal with strangers has been run on several machines, and losses of power have not been tested since the mempool's log changed.
- "Hold" and "receipt" each still have more than one meaning, and "payment" survives in the fast mempool.

## Every entry

### The handoff

- [The gate: when to let the old set go](gate.md)
- [Keeping the model small](model.md)
- [One module returns the set, as a difference from what CometBFT has](one-module-returns-the-set.md)
- [Any set to any set](any-set-to-any-set.md)
- [Who may supply the hub's updates](hijacked-channels.md)
- [The hub's newest set](the-hubs-newest-set.md)
- [Shed until heard from](shed-until-heard.md)
- [Leaving a hub](leaving-a-hub.md)
- [What the hub is paid, and who decides](paying-the-hub.md)
- [Heartbeats from a remote signer](remote-signers.md)
- [The signing guard](signing-guard.md)
- [A roll call that strangers cannot join](signed-roll-call.md)
- [Ready means counted](ready-means-counted.md)
- [Two nodes that dial each other at once](dialling-at-once.md)

### Links

- [The courier: when to pay, and whom to believe](courier.md)
- [What a block of the archive costs, and how long 14 days take to fill in](archive-layout.md)
- [Evidence and packets from before a node joined](archive-trust.md)
- [A relayer that remembers nothing](relaying-from-state.md)

### State

- [What a chunk is](store-chunks.md)
- [Checkpoints beside blocks](store-checkpoints.md)
- [Reclaiming disk without a second copy](store-space.md)
- [The SDK's side of the store](multistore.md)
- [The swarm](swarm.md)
- [The swarm and the archive among strangers](swarm-among-strangers.md)
- [Eleven nodes on one machine](state-race.md)
- [The last seconds of joining](last-seconds-of-joining.md)
- [Joining: stock snapshots, in another order](node-joining.md)
- [Damage, and knowing when one is behind](node-healing.md)
- [What healing may not lose](keeping-history.md)
- [A height counts once it is proven](proven-heights.md)
- [One evidence pool on every node](evidence-pool.md)

### Throughput

- [Executing a payment](execution.md)
- [The pool](pool.md)
- [What "yes" means, who goes first, and when "not found" is true](accepted-and-fair.md)
- [Yes, once a third of the power holds it](a-third-holds-it.md)
- [What a wallet is told](what-a-wallet-is-told.md)
- [A mempool among strangers](mempool-among-strangers.md)
- [Attacking our own nodes](attacking-our-own-nodes.md)
- [Rounds: block parts, and absent proposers](rounds.md)
- [Three ways in which a stock node loses a good transaction](node-mempool.md)
- [Keeping a busy account's payments in order](busy-accounts.md)
- [Overload](overload.md)
- [An index that can be pruned](index.md)

### Using it

- [The ecosystem's names, with a table of the old ones](names.md)
- [Adoption by another chain](adoption.md)
- [Two kinds of node](two-kinds-of-node.md)
- [One picture, for status, doctor, the page and the metrics](one-picture.md)
- [A changeover by hand](by-hand.md)

### Rehearsals

- [Building a rehearsal's network](rehearsal-network.md)
- [Crashing a node in its commit](crashing-in-a-commit.md)
- [Wallets that never resend, and reports that do not flatter](wallets-that-never-resend.md)
- [One rehearsal on many machines](many-machines.md)
- [Carrying out faults](fault-engine.md)
- [Faults on the wire](wire-faults.md)
- [The gateway stays with one node](stable-endpoint.md)
- [Recording every block before it is pruned](observer.md)
- [Generating 30 GB](synthetic-state.md)
- [The load client and the audit, at 1,500 payments a second](keeping-up-with-the-load.md)
- [Installing Hermes](installing-hermes.md)
- [Hermes overlooks a channel](hermes-overlooks-a-channel.md)

### Is it right?

- [What the audit may believe](audit-evidence.md)
- [When a live check is excused](audit-excuses.md)
- [What a pass could hide](what-a-pass-hid.md)
- [Would a rehearsal notice?](planted-bugs.md)
- [Checks that can fail](checks-that-can-fail.md)
- [Fifty random seeds](random-seeds.md)
- [Five failures, and whose they were](failed-rehearsals.md)
- [The shape of the laboratory](laboratory.md)
- [Three modules, and what a chain may import](three-modules.md)
- [A review of the code that holds money](code-review.md)
- [The first internal review](internal-review-1.md)
- [The second internal review](internal-review-2.md)
- [The third internal review](internal-review-3.md)
- [The fourth internal review, on separate machines](internal-review-4.md)
- [The fifth internal review: what a client is told, by both kinds of node](internal-review-5.md)
- [The sixth internal review: both kinds of node, attacked as a stranger](internal-review-6.md)
- [The old set's last block must outlive it](the-last-block.md)

### Milestones

- [The first working version](first-working-version.md)
- [What stood between `rough.toml` and a pass](rough-rehearsal.md)
- [The baseline: how much better than stock?](baseline.md)
- [1,500 payments a second, from 7 validators to 180](scale.md)
- [Before the full size: what could be tried on one machine](before-full-size.md)
- [Larkspur at full size](full-size.md)
- [Both kinds of node, checked after the fixes](both-kinds-checked.md)
- [Ten times the state, the rate and the links, on paper](ten-times.md)
- [Fitting on one machine](fitting-on-one-machine.md)
