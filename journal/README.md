# Journal

The journal has one entry for each decision: the problem, what was tried, the figures, and what failed. An entry tells of its own day, in that day's words and paths, and
is not rewritten. In older entries a "hub" is a provider chain, a "link" is an IBC counterparty, a "payment" is a transaction, and "saved" is committed.
[The documents](../docs/README.md) say what is true now. The reviews here were internal, by reviewers who had not written the code.

## Commits that were lost

The separate commits that followed 1fe8df1 were lost. The history has only their result, as the four commits from c1b6cef to b602984. About forty short hashes in
eleven entries name the lost commits, and each of those entries says so at its top. The hashes still show which runs shared a build, but cannot be checked out. Nor can the designs that were
tried and dropped in that stretch, so their figures cannot be measured again. The last of those builds, a99be37, has the same code as b602984.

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

The bugs that are open are in [the README](../README.md#known-issues), each with a test. What follows is the limits around them, and what has not been tried.

**Other people's chains.** [Adopting](../docs/adopting.md#what-is-not-supported) has the details of the first three.

- No public chain's own application has been run, nor any fork of the SDK, nor Skip's fee market, oracle or lanes.
- Of EVMs only cosmos/evm has been run. A wrapped distribution, slashing or evidence module is refused.
- Consensus keys must be ed25519 or secp256k1, [even on SDK 0.55](families.md#new-types-of-key).
- [Snapshot extensions](snapshot-extensions.md#what-is-left) come only from listed peers, and [only if their own code checks them](bug-N8-unchecked-extensions.md). Every start reads them all, and every catch-up by changesets restores them all.
- No wasm or proof-based client has been run, only [the crates inside them](clients-beyond-couriers.md#what-is-left). The doctor cannot see when such a client expires, nor how far a proof-based one has come.
- The conformance test calls no snapshot extension. [The eighth review](internal-review-8.md#what-is-left) has the rest.
- Horcrux and hardware signers are untested, and so are [versions of Hermes after 1.11](installing-hermes.md), and a passage between two different providers.
- A listing shows who holds a key, and [not who that is](published-keys.md#what-is-left). The doctor cannot tell whether any node serves the state, or whether a bonded validator that does not sign has a node.
- An extension's files are synced only if `extension-folders` names their folder.
- wasmvm runs what it has compiled [without checking it for damage](a-cosmwasm-chain.md#what-we-had-not-expected). The node looks for that as it runs, but a query can meet it first. The example's fee market is our own: Skip's was not tested.

**Speed and links.** [The figures](../docs/figures.md) has the runs.

- **[The harder target is missed](the-harder-target.md):** the slowest payment waits 8.1 s on large machines, where 5 is wanted, and 19 to 29 s on small ones, where 10 is.
- An overloaded node now [refuses at one door](one-door.md). Far beyond its capacity it cannot both answer at once and keep its rate. Standard nodes wait out the whole turn of a proposer that equivocates.
- A node that keeps history, as it does unless `min-retain-blocks` is set, [must execute every block that it missed](joining-far-apart.md#a-restart), and gains little on a chain at its limit.
- `rough.toml` fails on one 8-core machine, which it saturates. It [passes on 32 cores](both-kinds-checked.md) with either kind of node. One random seed in 151 failed likewise on 4 cores, and seeds with strangers need 8.
- [Seed 320 with standard nodes](failed-rehearsals.md#seed-320-on-four-cores) failed on 4 cores, which were too few to clear the backlog of a 20 s outage: a payment waited 65 s. On 32 it waits 33 s. It has not been run on 4 since.
- [Seed 324 and `no-refunds.toml`](failed-rehearsals.md#four-more-from-small-machines) failed with standard nodes on 4 and 8 slow cores. They pass on as many of another machine's, which they fill, and fail on 3 and 5 of those. A standard node that is short of cores [still leaves relayers behind](bug-K5-few-cores.md), before payments wait 60 s.
- [Seed 2015](failed-rehearsals.md#seed-2015-likewise) failed in the same way, and was the only one of the last 46 that did.
- Seed 308 failed once with standard nodes. [A flaw that fits it](failed-rehearsals.md#seed-308-a-relay-that-no-block-would-take) is mended, but the failure was never reproduced.
- [Five more seeds](seeds-on-a-shared-machine.md#five-that-were-short-of-cores), four standard and one mixed, failed on a machine that was given too much to run, and nothing was changed for them. In a mixed network, a late first proposer and an equivocator together once cost 23 s at the switch. Fewer than 500 fresh seeds have been run on this code.
- A packet in a block that a stock node never indexed is [found by the state](seeds-on-a-shared-machine.md#seed-1006107-a-block-that-was-never-indexed), and once that is pruned [by the blocks' results](bug-K2-unindexed-and-pruned.md), while any endpoint has them. It is found late if thousands of others are past finding.
- A whole set that is down for 2 s costs a gap of about 10 s.
- A standard node once stalled for 30 s in block sync, and then caught up too slowly. [Such a stall is now cut short](bug-K10-block-sync-stands-still.md), and the slowness is unexplained. Such a node now [turns to changesets](joining-far-apart.md#a-restart), unless it keeps history.
- [A great backlog](backlogs.md) clears at 330 to 366 packets a second from waking to the last, and at 280 with standard nodes, on a busy machine. On 8 shared cores it is 236, which passes `backlog.toml` with 4 s to spare. The aim is 400, and [the limit is the stock chain's lock](backlogs.md#the-limit-is-the-stock-chains-lock). An ordered channel's goes one transaction at a time, and its rate has not been measured.
- A stranger with 250 accounts can use up [a courier's budget](rescue.md#not-done) for a day, [or with about 100 that send dear packets](bug-K1-many-accounts.md). Rescue has not been rehearsed with blocks slower than a second, or beside Hermes. [With 40 links](couriers-with-forty-links.md) it passed once, and no such run has been finished since the flaw that it showed was mended.
- `hermes-alone` failed once, on 4 cores. At more than five blocks a second [Hermes falls ever further behind](hermes-falls-behind.md), until it asks for proofs from pruned states. Four acknowledgements were left undelivered. [It does so on stock chains too](bug-K13-hermes-alone.md).
- The archive [does not answer `tx`](bug-J19-tx-by-hash.md), so a relayer that asks by hash, as the one for IBC v2's bridge to Ethereum does, finds no packet from before a node joined. No relayer of IBC v2 but our own has been run.
- While new nodes fetch state onto the validators' own disk, the slowest 1% of transactions [wait up to 3.4 times as long if that disk slows down](sharing-a-disk.md), where the aim is 1.5. `state-race.toml` met it in two runs of three, with a pacing of the import that did harm and has been taken back.
- Over [a hundred handoffs](a-hundred-handoffs.md#what-is-left) a node's memory rises about as it does without them, but no run has been long enough for all its caches to fill. Three queries still read every past changeover or consumer.
- No run has had 1,000 machines, and the table against stock is of an earlier version.

**Safety, at the edges.** [What you are trusting](../docs/trust.md#what-nobody-can-promise) has what no design could mend.

- A standby with a remote signer once [did not take over its lease](leases.md) within two minutes. Nothing was signed twice, and about 200 more runs did not repeat it.
- Behind stock sentries [the signing guard is weaker](signed-roll-call.md#limits), and a stall may need an operator.
- Until [the module knows them](derived-priorities.md#what-is-left), proposer priorities are under no hash, so RPC servers that all tell the same lie [can mislead a joining node](bug-J18-false-proposer-priorities.md) about them, until enough headers have refuted it.
- A node whose clock is behind the chain's [cannot see that a stock peer's blocks come late](bug-V11-slow-clock-and-delay.md), by up to as much, unless another peer or a server knows better.

**Wallets and anonymous peers.**

- A node still gives up its blocks, for a later state that it has verified, if its listed peers [say that they have pruned its next one](joining-far-apart.md#nothing-is-given-up-on-a-peers-word), and none says that it has it. One that is far behind, and finds blocks but no changesets, executes the blocks however long that takes.
- Wallets get [three or four times as many errors](both-kinds-checked.md#wallets) as from a stock node, on transactions that are then never committed.
- A search for a hash that a pruning node has never seen is an error, where a stock node finds nothing.
- `strangers.toml`, in which anonymous peers attack every public node, passes on 32 cores with each kind of node. On one 8-core machine it passed with standard nodes and with fast ones, but saturated it with a mix. The attackers' volume was cut after its first failures (0008d6e). Both volumes [now pass on 4 cores](bug-K16-strangers-on-few-cores.md).
- Strangers can still delay a joiner to which no listed peer offers a snapshot, by [a turn for each of their connections](closing-the-sixth-review.md#an-endless-snapshot-among-strangers).
- Guarded nodes that only unlisted stock nodes join [may need an operator](closing-the-sixth-review.md#a-dialled-stranger-without-a-guard) to resume after a stall.
- Anonymous peers can still slow a node that lists no peers, in [the swarm](swarm-among-strangers.md#limits) and in [the mempool](mempool-among-strangers.md#what-is-left). Floods by volume, gRPC and REST [are not tested](../lab/rehearsal/stranger/README.md#what-this-does-not-show).

**Tests and names.**

- The adoption test ends on standard nodes, so no test takes a stock chain to the fast parts. No scenario brings about a gateway's refusal that then takes effect; a unit test and a planted bug do.
- `rehearse --state` has forked only small states, on one machine, and a team's own node cannot be made to lie about chunks. [Its entry](your-own-daemon.md#what-is-left) has the rest.
- Losses of power and strangers have been tried on separate machines [only with four validators a side, at low rates](internal-review-12.md#what-is-left). The last of those runs has no audit, and the recorder failed it once, for an outage that it had not noticed. The one before it, on standard nodes, gave three old answers, and was not repeated after the mend. Its later runs lost a node's data but not its `config` folder.
- "Hold" and "receipt" each still have more than one meaning, and "payment" survives in the fast mempool.

## Every entry

### The handoff

- [The gate: when to let the old set go](gate.md)
- [The gate and a backlog](gate-and-backlog.md)
- [Keeping the model small](model.md)
- [One module returns the set, as a difference from what CometBFT has](one-module-returns-the-set.md)
- [Any set to any set](any-set-to-any-set.md)
- [Who may supply the hub's updates](hijacked-channels.md)
- [The hub's newest set](the-hubs-newest-set.md)
- [Shed until heard from](shed-until-heard.md)
- [Two rules for transactions](rules-for-transactions.md)
- [A notice of leaving](a-notice-of-leaving.md)
- [Passing over absent proposers](passing-over.md)
- [One consensus upgrade](one-consensus-upgrade.md)
- [Leaving a hub](leaving-a-hub.md)
- [Speaking cross-chain validation ourselves](own-ccv.md)
- [Any module as a source](any-module-as-a-source.md)
- [Leaving as a stock consumer](leaving-as-a-stock-consumer.md)
- [What the hub is paid, and who decides](paying-the-hub.md)
- [Heartbeats from a remote signer](remote-signers.md)
- [The signing guard](signing-guard.md)
- [A roll call that strangers cannot join](signed-roll-call.md)
- [A key's lease on chain](leases.md)
- [Ready means counted](ready-means-counted.md)
- [Two nodes that dial each other at once](dialling-at-once.md)
- [A short cut, with peer exchange](dialling-again.md)

### Links

- [The courier: when to pay, and whom to believe](courier.md)
- [What a block of the archive costs, and how long 14 days take to fill in](archive-layout.md)
- [Evidence and packets from before a node joined](archive-trust.md)
- [N1. Joiners dropped acknowledgements that were written after their deliveries](bug-N1-late-acknowledgements.md)
- [N4. A joiner's search was partial, and gave no error](bug-N4-partial-searches.md)
- [N9. Wrong data from 0.1.0 survived the upgrade](bug-N9-wrong-data-of-the-first-release.md)
- [Proposer priorities are derived, not believed (J18, N7)](derived-priorities.md)
- [A relayer that remembers nothing](relaying-from-state.md)
- [Clearing a backlog, and what rivals waste](backlogs.md)
- [Asking less of a linked chain](asking-less-of-a-link.md)
- [Couriers as relayers of last resort](rescue.md)
- [Couriers start only with named clients](named-clients.md)
- [What a courier shows of its endpoints, and makes of their answers](courier-endpoints.md)
- [Couriers with forty links](couriers-with-forty-links.md)
- [IBC v2: a pair of clients in place of a channel](ibc-v2.md)
- [Clients that no courier can update](clients-beyond-couriers.md)

### State

- [What a chunk is](store-chunks.md)
- [Checkpoints beside blocks](store-checkpoints.md)
- [Writing without nodes](store-revisions.md)
- [Reclaiming disk without a second copy](store-space.md)
- [Patches, groups and batches](store-patches.md)
- [Amendments: paths in place of pages](store-amendments.md)
- [Joining, serving and coming back, on two cores](joining-on-two-cores.md)
- [What can be done under stock IAVL](store-stock-iavl.md)
- [The SDK's side of the store](multistore.md)
- [The swarm](swarm.md)
- [The swarm and the archive among strangers](swarm-among-strangers.md)
- [Eleven nodes on one machine](state-race.md)
- [The last seconds of joining](last-seconds-of-joining.md)
- [Joining from far away](joining-far-apart.md)
- [Joining sooner, and sharing a disk](sharing-a-disk.md)
- [Joining: stock snapshots, in another order](node-joining.md)
- [Damage, and knowing when one is behind](node-healing.md)
- [What healing may not lose](keeping-history.md)
- [State outside the multistore](snapshot-extensions.md)
- [One machine for joining, skipping and repair](one-sync-machine.md)
- [A home says its format](home-format.md)
- [Changing an operator's settings](editing-settings.md)
- [A height counts once it is proven](proven-heights.md)
- [One evidence pool on every node](evidence-pool.md)

### Throughput

- [Executing a payment](execution.md)
- [Typed execution](typed-execution.md)
- [Each signature once, on any node](signatures-once.md)
- [The pool](pool.md)
- [What "yes" means, who goes first, and when "not found" is true](accepted-and-fair.md)
- [Yes, once a third of the power holds it](a-third-holds-it.md)
- [What a wallet is told](what-a-wallet-is-told.md)
- [One front end, and custody at two nodes](one-front-end.md) (V26, V30, V34, V46, V52, F24, N2)
- [What code 0 waits for: a receipt, or the block](what-code-0-waits-for.md)
- [Around a handoff, code 0 rests on a node that stays](a-holder-that-stays.md)
- [A mempool among strangers](mempool-among-strangers.md)
- [Attacking our own nodes](attacking-our-own-nodes.md)
- [Rounds: block parts, and absent proposers](rounds.md)
- [Never wait for the dead](never-wait-for-the-dead.md)
- [Taking the waste out of a block](no-pause-under-load.md)
- [Answering while blocks are slow](late-blocks.md)
- [A crowd of validators](a-crowd-of-validators.md)
- [Heartbeats and bystanders](heartbeats-and-bystanders.md)
- [The slowest payments](the-slowest-payments.md)
- [Three ways in which a stock node loses a good transaction](node-mempool.md)
- [Keeping a busy account's payments in order](busy-accounts.md)
- [Overload](overload.md)
- [An index that can be pruned](index.md)
- [One index, appended](one-index.md)
- [Another binary's rollback](another-binarys-rollback.md)
- [Results are encoded once](results-once.md)
- [Peak traffic across continents](across-continents.md)
- [Waiting in line, and joiners that gossip at leisure](waiting-in-line.md)

### Using it

- [The ecosystem's names, with a table of the old ones](names.md)
- [A shorter reference, and one page of settings](a-shorter-reference.md)
- [One seam, and a root that only wires](one-seam.md)
- [One source for three SDKs](families.md)
- [Adoption by another chain](adoption.md)
- [Around an application's own handlers](own-handlers.md)
- [Vote extensions across a switch](vote-extensions.md)
- [An EVM chain](an-evm-chain.md)
- [Two kinds of node](two-kinds-of-node.md)
- [One pool for every node, and a thin layer over CometBFT's mempool](one-pool.md)
- [Admission, gossip and settling, for less](cheap-admission.md)
- [The default node: what can leave the application's lock](under-the-lock.md)
- [The default node at 1,500 a second: where a block's time went](the-default-rate.md)
- [What a payment costs, and its floor](cost-of-a-payment.md)
- [A payment in a call of its own](a-call-of-its-own.md)
- [Twice the load](twice-the-load.md)
- [A bounded queue](a-bounded-queue.md)
- [The fault tests on four cores](faults-on-four-cores.md)
- [The public's share of an idle node](the-public-share.md)
- [Where a surge waits](where-a-surge-waits.md)
- [One picture, for status, doctor, the page and the metrics](one-picture.md)
- [A changeover by hand](by-hand.md)
- [Taking what people really type](real-input.md)
- [A list from keys that their holders publish](published-keys.md)
- [Rotating a listed key, and amending a list](rotating-a-listed-key.md)
- [Paying a long list in turn](paying-in-turn.md)
- [Telling explorers who signs](who-signs.md)
- [Following another chain's validators](following.md)

### Rehearsals

- [Building a rehearsal's network](rehearsal-network.md)
- [A CosmWasm chain to rehearse](a-cosmwasm-chain.md)
- [Rehearsing a daemon that we have never seen](your-own-daemon.md)
- [Crashing a node in its commit](crashing-in-a-commit.md)
- [Wallets that never resend, and reports that do not flatter](wallets-that-never-resend.md)
- [One rehearsal on many machines](many-machines.md)
- [Following on a real network: couriers, opting in, and the audit](rehearsing-a-follower.md)
- [Carrying out faults](fault-engine.md)
- [Faults on the wire](wire-faults.md)
- [The gateway stays with one node](stable-endpoint.md)
- [Recording every block before it is pruned](observer.md)
- [Generating 30 GB](synthetic-state.md)
- [The load client and the audit, at 1,500 payments a second](keeping-up-with-the-load.md)
- [Installing Hermes](installing-hermes.md)
- [Hermes overlooks a channel](hermes-overlooks-a-channel.md)
- [Hermes falls behind a quick chain](hermes-falls-behind.md)

### Is it right?

- [Serving only what is vouched for](vouched-height.md)
- [A lab that can measure a peak](a-lab-that-can-measure.md)
- [Replaying a million payments in parallel](replaying-in-parallel.md)
- [What the audit may believe](audit-evidence.md)
- [When a live check is excused](audit-excuses.md)
- [What a pass could hide](what-a-pass-hid.md)
- [Would a rehearsal notice?](planted-bugs.md)
- [Checks that can fail](checks-that-can-fail.md)
- [Fifty random seeds](random-seeds.md)
- [Fresh seeds on a shared machine](seeds-on-a-shared-machine.md)
- [The long checks before release 0.2.0](release-checks.md)
- [Five failures, and whose they were](failed-rehearsals.md)
- [The shape of the laboratory](laboratory.md)
- [CI from one pool of cores](ci.md)
- [A last read, as a newcomer](last-read.md)
- [Three modules, and what a chain may import](three-modules.md)
- [Installing and releasing](installing-and-releasing.md)
- [A review of the code that holds money](code-review.md)
- [The first internal review](internal-review-1.md)
- [The second internal review](internal-review-2.md)
- [The third internal review](internal-review-3.md)
- [The fourth internal review, on separate machines](internal-review-4.md)
- [The fifth internal review: what a client is told, by both kinds of node](internal-review-5.md)
- [The sixth internal review: both kinds of node, attacked as a stranger](internal-review-6.md)
- [Closing what the sixth review left](closing-the-sixth-review.md)
- [The seventh internal review: the shortcuts, the relay and joining](internal-review-7.md)
- [The eighth internal review: other applications, by the guide alone](internal-review-8.md)
- [The ninth internal review: the promises from outside, and a courier as a thief sees it](internal-review-9.md)
- [The tenth internal review: executing in BaseApp's place, and the changes around it](internal-review-10.md)
- [The eleventh internal review: the promises from outside, after the round's last changes](internal-review-11.md)
- [The twelfth internal review: losses of power and strangers, on separate machines](internal-review-12.md)
- [The thirteenth internal review: torn writes, and the promises from outside as the fixes came in](internal-review-13.md)
- [The fourteenth internal review: breaking the fixes](internal-review-14.md)
- [The fifteenth internal review: testers on the real system](internal-review-15.md)
- [The sixteenth internal review: breaking the later fixes](internal-review-16.md)
- [The seventeenth internal review: more testers on the real system](internal-review-17.md)
- [The eighteenth internal review: a third set of testers](internal-review-18.md)
- [The nineteenth internal review: a fourth set of testers](internal-review-19.md)
- [The twentieth internal review: the promises, from outside](internal-review-20.md)
- [The twentieth internal review: the module's second version](internal-review-20-chain.md)
- [The twentieth internal review: the path of a transaction](internal-review-20-txpath.md)
- [The twentieth internal review: stored data, and what is served from it](internal-review-20-data.md)
- [The twentieth internal review: the signing guard and the tip](internal-review-20-safety.md)
- [The twentieth internal review: couriers](internal-review-20-links.md)
- [The twenty-first internal review: the promises, from outside](internal-review-21.md)
- [The twenty-first internal review: execution, signatures and cross-chain validation](internal-review-21-execution.md)
- [The twenty-first internal review: the instrument](internal-review-21-instrument.md)
- [The twenty-first internal review: signing, pulses and rounds](internal-review-21-consensus.md)
- [The twenty-first internal review: the store, results and the index](internal-review-21-data.md)
- [The twenty-second internal review: the promises, from outside](internal-review-22.md)
- [The twenty-second internal review: seating a key that should not be](internal-review-22-seats.md)
- [The twenty-second internal review: votes, the store and admission](internal-review-22-votes.md)
- [The twenty-second internal review: late changes, and the model of following](internal-review-22-model.md)
- [The twenty-third internal review: the manual, as a newcomer reads it](internal-review-23-manual.md)
- [The twenty-third internal review: the promises, from outside](internal-review-23.md)
- [The twenty-third internal review: late changes](internal-review-23-review.md)
- [The old set's last block must outlive it](the-last-block.md)
- [One state machine for custody](one-state-machine-for-custody.md)
- [A model of the whole set, for the signing guard](signing-model.md)
- [What a node deletes](what-a-node-deletes.md)
- [The twenty-fourth internal review: 0.2.0, and its first fixes](internal-review-24.md)
- [The twenty-fifth internal review: 29351465, and the fixes after it](internal-review-25.md)
- [The twenty-sixth internal review: 04d90845, the limits and the leads](internal-review-26.md)
- [The twenty-seventh internal review: 832b862c, and the checks of 0.3.0](internal-review-27.md)
- [The twenty-eighth internal review: 50e372cb, and the last checks of 0.3.0](internal-review-28.md)
- [The twenty-ninth internal review: the promises, after code 0 came to mean committed](internal-review-29.md)
- [Every bug since 0.2.0](every-bug-since-0.2.0.md)

### Milestones

- What was measured of upstream software before the design: [consensus](research-consensus.md), [the protocol](research-protocol.md), [state](research-state.md) and [the ICS changeover](research-stock.md)
- [The first working version](first-working-version.md)
- [What stood between `rough.toml` and a pass](rough-rehearsal.md)
- [The baseline: how much better than stock?](baseline.md)
- [1,500 payments a second, from 7 validators to 180](scale.md)
- [Before the full size: what could be tried on one machine](before-full-size.md)
- [Larkspur at full size](full-size.md)
- [The harder target, on many machines](the-harder-target.md)
- [Figures of earlier versions](earlier-figures.md)
- [Both kinds of node, checked after the fixes](both-kinds-checked.md)
- [A hundred handoffs](a-hundred-handoffs.md)
- [Ten times the state, the rate and the links, on paper](ten-times.md)
- [Fitting on one machine](fitting-on-one-machine.md)
- [What the fixes cost](what-the-fixes-cost.md)

### Since 0.3.0

- [The checks before release 0.4.0](release-0.4.0.md)
- [Three layers that the folders show](three-layers.md)
- [The long checks for 0.4.0](the-long-checks-for-0.4.0.md)
- [The square of the set](the-square-of-the-set.md)
- [Serving and joining at scale](serving-and-joining-at-scale.md)
- [The tail of a surge, and what joiners wait for](the-tail-of-a-surge.md)
- [Profiled again: the collector at full size, and a flat rest](profiled-again.md)
- [Old versions, tree by tree](old-versions-by-tree.md)
- [Blocks come first](blocks-come-first.md)
- [A proposer that is behind, or leaving](a-proposer-that-is-behind.md)
- [Validators run their own affairs](own-affairs.md)
- [One member at a time](one-member-at-a-time.md)
- [Adopting the module in wasmd by the manual](wasmd-by-the-manual.md)
- [Who governs after a handoff](who-governs.md)
- [A set that is lost for good](a-lost-set.md)
- [The target at full size, after the pipeline and the door](at-full-size-again.md)
- [Larkspur at its peaks](larkspur-at-its-peaks.md)
- [A view for explorers](a-view-for-explorers.md)
- [The thirtieth internal review: the promises, after the new admission, the door and the overlap](internal-review-30.md)
- [The manual, rewritten](the-manual.md)
- [An overlap, so that light clients can skip the handoff](overlap.md)
- [What is left after the deletions and the stock mode](left-after-the-deletions.md)
- [What no node can do: an internal review](what-no-node-can-do.md) (K7, G49, N5, V26, J32, J18, V130, N9, N8, F23)
- [A module on public interfaces](public-wiring.md)
- [A proposal undoes no other vote](stale-proposals.md)
- [Signing infos by x/slashing's rules](signing-infos.md)
- [How the doctor finds a node, and its time on a long list](the-doctor-finds-the-node.md)
- [Shedding only on notice](shedding-on-notice.md)
- [Where the time goes, and the tracer that says so](where-the-time-goes.md)
- [What wallets really send](what-wallets-send.md)
- [A shorter path: vouching beside the votes, fewer syncs, and leaving](a-shorter-path.md)
- [Asking less of linked chains](asking-less-of-linked-chains.md)
- [A payment on the wire](on-the-wire.md)
- [After the proposal: trees, execution and results](after-the-proposal.md)
- [One pipeline for admission](one-pipeline.md)
- [One door](one-door.md): refusing overload early
- [C91. A courier with one stuck endpoint leaves packets waiting (open)](bug-C91-one-stuck-endpoint.md)
- [V178. The latest state was older if the chain sped up](bug-V178-a-chain-that-speeds-up.md)
- [V177. `tx` did not find what had just got code 0](bug-V177-not-found-after-code-0.md)
- [An Ethereum hash waits for its block](an-ethereum-hash-waits-for-its-block.md)
- [No standby with a local key](no-standby-with-a-local-key.md)
- [Code 0 means committed](code-0-means-committed.md) (V55, V58, V75, V172, V173)
- [Changing hands on the SDK's own start command](stock-start.md)
- [Rehearsing from before a chain adopts](rehearsing-before-adoption.md)
- [Only a quorum's word makes a state the latest](a-quorum-for-the-latest.md)
- [A node that cannot check its clock goes by the latest that it has heard](the-latest-clock.md)
- [The tests that went with their mechanisms](tests-that-went-with-their-mechanisms.md), an internal review
- [Internal review 31: the tests that changed with the door, the pipeline and the overlap](internal-review-31.md)
- [Internal review 32: the promises, before 0.4.0](internal-review-32.md)
- [Internal review 33: the tests, the safety and the manual, after validators got their own messages](internal-review-33.md)
- [Internal review 34: the last changes before 0.4.0](internal-review-34.md)
- [Internal review 35: the promises, after the last fixes of 0.4.0](internal-review-35.md)
- [H8. Three checks that failed a correct product on a starved host](bug-H8-three-checks-on-a-starved-host.md)
- [H9. Tests that could fail a correct product on a noisy host](bug-H9-tests-on-a-noisy-host.md)
- [V211 and V212. A stop that gave up too soon, and one that was lost](bug-V211-a-pause-during-a-stop.md)
- [V213. A joiner could show in placeholders the packets that it could have placed](bug-V213-packets-before-the-first-block.md)
- [Checking a state that is too large to replay](a-sample-of-the-state.md)
- [Headroom: the timings after the pipeline and the door](headroom.md)
- [The standard node: checks by precedent](checks-by-precedent.md)
- [V191. A standard node reads no peer while it executes a block](bug-V191-deaf-while-executing.md)
- [V190. A node that has just caught up says `no room` under a light load](bug-V190-no-room-after-catching-up.md)
- [V179. A large block's lookups starved the node](bug-V179-a-blocks-lookups.md)
- [V206. `recover` overlooked a node's last block](bug-V206-recover-overlooked-the-last-block.md)
- [M130. A backdated edit could claim a newcomer's listing](bug-M130-a-backdated-edit.md)
- [V207. A standard node's query waited for a turn while it held the application's lock](bug-V207-a-query-gave-way-under-the-lock.md)

### Since 0.4.0

- [Evidence, when the new validators have no history](evidence-without-history.md)
- [What may go out of its turn](out-of-turn.md)
- [What a restart carries over](what-a-restart-carries-over.md)
- [Who signs each field](who-signs-each-field.md)
- [What can fail a block, or slow every one](what-can-fail-a-block.md)
- [Each task takes its own turns among endpoints](turns-among-endpoints.md)
- [Internal review 36: the core, the links and the operator's tools, at 0.4.0](internal-review-36.md)
- [Internal review 37: the first fixes after 0.4.0](internal-review-37.md)
- [Open bugs that have no entry of their own](open-bugs.md)
- [Internal review 38: couriers, the view, and the fixes of the fixes](internal-review-38.md)
- [One budget for a block](one-budget.md)
- [A gentler gateway, and more lanes](a-gentler-gateway.md)
- [Why rounds end](why-rounds-end.md)
- [Two cores, again](two-cores-again.md)
- [Compact blocks, and the rest of what CUBIC needs](compact-blocks.md)
- [The queue, against what blocks commit](the-queue-in-blocks.md)
- [A backlog in an archive](a-backlog-in-an-archive.md)
- [The lab's own cost on a validator's machine](the-labs-own-cost.md)
- [A payment's CPU, outside the store and the wire](around-the-store.md)
- [What a block costs, apart from its payments](the-cost-of-a-block.md)
- [Rarer checkpoints, and a cheaper write](store-rarer-checkpoints.md)
- [Room to collect, and folded chunks](store-room-to-collect.md)
- [Internal review 39: the changes for speed](internal-review-39.md)

## Bugs

Each of these tells how a bug showed, its cause, its fix, and what that cost. [The README](../README.md#known-issues) lists those that are still open.

- [G1. A node that mended its data lost its lock, and the chain forked](bug-G1-lost-lock.md)
- [G2. A validator that had lost its lock stopped being counted after a restart](bug-G2-forgetting-forgotten.md)
- [G3. One wiped validator stalled a quorum, if its last signature was a prevote](bug-G3-stuck-after-prevote.md)
- [G4. One torn consensus log stalled a quorum](bug-G4-vote-never-cast.md)
- [G5. An RPC server could end the node with one answer](bug-G5-a-malformed-commit.md)
- [G6. One stranger's transaction ended a standard node, if CheckTx returned an error](bug-G6-checktx-panic.md)
- [G7. New validators with remote signers had no warrant at L+1](bug-G7-no-warrant-at-handoff.md)
- [G8. Adoption stalled if remote signers had an old sign-state file](bug-G8-old-sign-state.md)
- [G9. A vote that the signer failed to give was never asked for again](bug-G9-signer-failed.md)
- [G10. A set's only validator signed at once from an empty disk](bug-G10-only-validator.md)
- [G11. A new validator signed a receipt for L without having L](bug-G11-receipt-without-block.md)
- [G12. One old validator could get L past the hold](bug-G12-signed-again.md)
- [G13. A cut-off group stopped asking its RPC servers after 15 s](bug-G13-asking-for-15-s.md)
- [G14. Block sync dropped its honest peers whenever blocks took time to execute](bug-G14-peers-dropped-in-block-sync.md)
- [G15. The `unsolicited BlockResponse` was the second copy of a block](bug-G15-second-copy.md)
- [G16. A replaced warrant still spoke for its validator](bug-G16-replaced-warrant.md)
- [G17. A key that had its lock and not the block stalled a quorum](bug-G17-stranded-lock.md)
- [G18. A remote signer that lost its whole machine cannot always help to end a stall](bug-G18-no-warrant.md)
- [G19. A restart let a remote signer on a new machine vote without its lock](bug-G19-false-adoption.md)
- [G20. A new set that started at L never voted, if a stock node joined its sentries](bug-G20-held-sentries.md)
- [G21. Every override gave up the key's lock](bug-G21-override-drops-lock.md)
- [G22. A key that forgot, voted and left could be missed in the count of a third](bug-G22-forgot-and-left.md)
- [G23. Two keys that were locked on different blocks stalled a quorum](bug-G23-two-locks.md)
- [G24. After an override of a whole set, nobody proposed](bug-G24-nobody-proposes.md)
- [G25. A sign state backup that was only touched counted as restored](bug-G25-touched-is-not-restored.md)
- [G26. A set whose `config` was copied before its data forked when it was restored](bug-G26-config-older-than-data.md)
- [G27. A remote signer that had lost its state was asked to sign twice](bug-G27-signer-lost-its-state.md)
- [G28. A quorum that lost its consensus logs in a later round stalled for good](bug-G28-lost-rounds.md)
- [G29. A whole set that ran `rollback --hard` stalled for good](bug-G29-whole-set-rolled-back.md)
- [G30. With vote extensions, a set's only validator could not mend itself](bug-G30-sole-validator-extensions.md)
- [G31. If L was decided after round 0, its copy on disk reached nobody](bug-G31-a-copy-that-reached-nobody.md)
- [G32. A node could lose L as its hold ended](bug-G32-dropped-as-the-hold-ended.md)
- [G33. A set that was restored without `last_signatures.json` forked](bug-G33-restored-without-its-backup.md)
- [G34. A home that had once been moved held up a later chain](bug-G34-restored-on-another-chain.md)
- [G35. A chain that restarted from an export under a new id made no block](bug-G35-the-exported-chains-commit.md)
- [G36. An old set that lost its consensus logs while it held L stalled for good](bug-G36-held-without-the-block.md)
- [G37. After an override during the hold, a key could prevote twice at L+1](bug-G37-an-override-during-the-hold.md)
- [G38. The hold showed the guard its key's vote too late, or not at all](bug-G38-a-vote-shown-too-late.md)
- [G39. Once a standby had used a remote signer, the first node was not heard again](bug-G39-a-standby-took-the-warrant.md)
- [G40. A validator whose clock was set right was not heard](bug-G40-a-clock-set-right.md)
- [G41. A node that restarted with a replaced warrant never asked for another](bug-G41-restarted-with-a-replaced-warrant.md)
- [G42. A node that takes over from a standby during a stall is not heard](bug-G42-a-failback-in-a-stall.md)
- [G43. A stranger could have a key forget the warrant that it had just given](bug-G43-a-warrant-that-was-not-remembered.md)
- [G44. A standby could take back another node's word that it had forgotten](bug-G44-a-word-taken-back-by-another-node.md)
- [G45. A whole set that ran `rollback --hard` over the adoption's block stalled for good](bug-G45-a-block-signed-without-a-guard.md)
- [G46. A whole set that lost `config/prevoted` and ran `rollback --hard` stalled](bug-G46-a-lost-folder-and-a-rollback.md)
- [G47. Damage to the last block's validators ended `rollback --hard`](bug-G47-damaged-validators-end-a-rollback.md)
- [G48. A whole set that removes the adoption's block with the former binary can stall](bug-G48-removed-by-the-former-binary.md)
- [G49. A validator that comes back beside its spare does not always fall silent in time](bug-G49-a-twin-in-step.md)
- [G50. `/changeover_node` did not answer while a remote signer was away](bug-G50-no-status-without-the-signer.md)
- [T1. Healing threw away a validator's lock](bug-T1-lost-lock.md)
- [T2. A kill within a commit left stock IAVL unusable](bug-T2-half-a-commit.md)
- [T3. A torn write was taken for damage](bug-T3-torn-writes.md)
- [T4. Old states were deleted when the block store was lost](bug-T4-shelved-states.md)
- [T5. With `db_dir` set, the application's files were sought in the wrong folder](bug-T5-db-dir.md)
- [T6. A node gave up its state before another was to be had](bug-T6-given-up-too-soon.md)
- [T7. A mended node served the results that it had got wrong](bug-T7-wrong-results-on-the-shelf.md)
- [T8. A snapshot's height expired before its extensions were written](bug-T8-snapshot-extensions-height.md)
- [T9. Healing judged and deleted databases that were not its own](bug-T9-other-databases.md)
- [T10. wasmvm's files did not survive a kill](bug-T10-wasmvm-files.md)
- [T11. A slow simulation stopped consensus on the chunked store](bug-T11-slow-simulation.md)
- [T12. A node skipped past a software upgrade with its old binary](bug-T12-skipped-upgrade.md)
- [T13. A command that only reads could prune an archive](bug-T13-reading-pruned.md)
- [T14. A stock store with a slash in its name was deleted](bug-T14-slash-in-a-name.md)
- [T15. Three small flaws of healing](bug-T15-three-small-ones.md)
- [T16. The chunked store was given up for a checkpoint's manifest](bug-T16-given-up-for-a-manifest.md)
- [T17. A node that no other could mend gave up its data, and started from genesis](bug-T17-genesis-for-nothing.md)
- [T18. Damage that was read stopped a node, though no other could mend it](bug-T18-a-bad-block-that-is-read.md)
- [T19. A node whose databases were links did not mend itself](bug-T19-linked-databases.md)
- [T20. After a fetch across an upgrade, the supervisor was told too little (open)](bug-T20-no-word-of-the-binary.md)
- [T21. A chain that had not copied the guard for wasmvm was as exposed as before](bug-T21-unguarded-wasmvm.md)
- [T22. Files were synced, and their names were not](bug-T22-unsynced-names.md)
- [T23. A second repair deleted the state that the node was on](bug-T23-the-second-repair.md)
- [T24. A node took back only a part of what it had given up](bug-T24-taken-back-in-part.md)
- [T25. A damaged node gave up its sound store for a checkpoint's manifest](bug-T25-a-damaged-nodes-sound-store.md)
- [T26. `convert-store` cannot always be run again](bug-T26-half-converted.md)
- [T27. A disk that is full for a moment left a validator mute](bug-T27-a-moment-without-room.md)
- [T28. A node on stock IAVL could panic if it was stopped during a snapshot](bug-T28-stopped-during-a-snapshot.md)
- [T29. A websocket call for a bad block made a lone node give up its data](bug-T29-a-bad-block-by-websocket.md)
- [T30. A disk that was full for a moment stopped the index for good](bug-T30-an-index-that-stops.md)
- [T31. On the chunked store, a query at a past height saw the latest time](bug-T31-the-time-of-a-past-query.md)
- [T32. The node deleted the backup that it had asked for](bug-T32-a-restored-backup.md)
- [T33. A full disk and a clean stop made sound data count as damaged](bug-T33-half-a-write.md)
- [T34. A backup that was unpacked over a database left holes that no check found](bug-T34-files-of-two-times.md)
- [T35. A damaged index that was a link to a mount point restarted the node without end](bug-T35-an-index-on-a-mount-point.md)
- [T36. A rollback of every block that a node held cut it off for good](bug-T36-every-block-rolled-back.md)
- [T37. A consensus log that `wal_file` had moved was not mended](bug-T37-wal-file.md)
- [T38. A rollback that was interrupted left stock IAVL unable to start](bug-T38-half-a-rollback.md)
- [T39. The node could still delete what an operator had restored](bug-T39-more-that-was-restored.md)
- [T40. A missing IAVL node or block panicked, and was not mended](bug-T40-a-missing-node.md)
- [T41. Two ways of restoring a backup still lost it](bug-T41-copied-into-the-store.md)
- [T42. Empty databases that an earlier version had left passed for a backup](bug-T42-an-empty-backup.md)
- [T43. After `rollback`, the index kept a block's wrong execution](bug-T43-an-index-that-was-not-rolled-back.md)
- [T44. A killed node's errand got in the way of the next](bug-T44-a-late-errand.md)
- [T45. A wrong block's packet events and snapshot outlived `rollback`](bug-T45-what-outlived-a-rollback.md)
- [T46. Old states were deleted once a backup had brought their blocks](bug-T46-states-that-a-backup-lacked.md)
- [T47. On stock IAVL, a query at the height of a restored snapshot saw no time](bug-T47-the-time-of-a-snapshot.md)
- [T48. The chunked store gave no proof from an empty store](bug-T48-a-proof-from-an-empty-store.md)
- [T49. V33's fix undid T18's](bug-T49-a-query-by-another-name.md)
- [T50. Wrong packet events outlived a rollback of several blocks](bug-T50-several-blocks-rolled-back.md)
- [T51. A wrong block's packet events outlived a skip](bug-T51-a-last-block-that-nobody-checked.md)
- [T52. A node that discards results denied a standing send after `rollback`](bug-T52-a-send-lost-where-results-are-discarded.md)
- [T53. A node that rebuilt its archive took every honest peer for a liar](bug-T53-honest-peers-taken-for-liars.md)
- [T54. After `rollback --hard` of an upgrade, the node executed it again on its own results](bug-T54-stores-that-a-rollback-passed-over.md)
- [T55. After `rollback --hard`, `/block_results` gave the wrong execution again](bug-T55-results-outlived-a-hard-rollback.md)
- [T56. A `rollback --hard` that the store refused had already removed the block](bug-T56-a-refused-rollback.md)
- [T57. A node that discards results kept the snapshot of a block that was rolled back](bug-T57-a-snapshot-where-results-are-discarded.md)
- [T58. With an older snapshot restored, `rollback --hard` failed, and removed a block all the same](bug-T58-a-store-that-was-lower-already.md)
- [T59. On stock IAVL, a `snapshots restore` that was killed left a node that could not start](bug-T59-half-a-restore.md)
- [T60. A `rollback --hard` that was killed half way condemned the node](bug-T60-a-killed-hard-rollback.md)
- [T61. On stock IAVL, an export or a snapshot of damaged data lacked a part of the state, and said nothing](bug-T61-an-export-of-damaged-state.md)
- [T62. A command that opened a damaged journal wiped out the trace, and the node then answered wrongly](bug-T62-a-command-hid-a-damaged-journal.md)
- [T63. An export lacked confirmed blocks, or was of a state that the node knew to be wrong](bug-T63-an-export-that-lacked-blocks.md)
- [J1. RPC servers could put a joining node on a false chain](bug-J1-a-false-chain.md)
- [J2. One answer from an RPC server ended a running validator](bug-J2-an-answer-that-panics.md)
- [J3. One RPC server that was down kept a node from joining or mending](bug-J3-a-server-that-is-down.md)
- [J4. An anonymous client could leave any number of subscriptions behind](bug-J4-orphaned-subscriptions.md)
- [J5. `join` believed the RPC server's genesis file](bug-J5-a-false-genesis-file.md)
- [J6. A stranger's changeset took sixty times its size in memory, and padding was kept](bug-J6-a-padded-changeset.md)
- [J7. A lying peer could make honest archives look like liars](bug-J7-an-unproven-transaction.md)
- [J8. One stranger stopped a joiner with a checkpoint that could not be checked](bug-J8-a-checkpoint-with-no-header.md)
- [J9. An IBC v2 acknowledgement was accepted with a forged packet](bug-J9-a-forged-v2-packet.md)
- [J10. One lie about consensus parameters ruined a home for good](bug-J10-false-consensus-parameters.md)
- [J11. A listed liar was not outvoted if it answered first](bug-J11-a-liar-that-answers-first.md)
- [J12. A stranger's one chunk took minutes to verify](bug-J12-a-chunk-that-unpacks-for-minutes.md)
- [J13. A lying peer could make an uncleared send vanish](bug-J13-a-send-that-vanishes.md)
- [J14. One idle websocket held up every public client](bug-J14-idle-websocket.md)
- [J15. With the indexer off, a node that was behind found no packet](bug-J15-no-index-no-gate.md)
- [J16. Behind stock peers a node was never ready](bug-J16-behind-stock-peers.md)
- [J17. Without `--peers`, the RPC server chose a listed peer](bug-J17-the-server-chose-a-listed-peer.md)
- [J18. An RPC server could give false proposer priorities](bug-J18-false-proposer-priorities.md)
- [J19. The archive does not answer `tx` (open, and no fix is possible)](bug-J19-tx-by-hash.md)
- [J20. Small departures from a stock node](bug-J20-small-departures.md)
- [J21. `tx` answered from the archive with only the packet events](bug-J21-half-of-the-events.md)
- [J22. An RPC server's answer to a search could take a hundred times its size in memory](bug-J22-countless-empty-results.md)
- [J23. Behind stock peers, an RPC server that was down kept a node from being ready](bug-J23-a-server-that-never-denies.md)
- [J24. A peer could show a true send in a transaction that no block has](bug-J24-a-made-up-transaction.md)
- [J25. A node that took a snapshot could lose a store's index, and execute blocks wrongly](bug-J25-a-snapshot-without-its-index.md)
- [J26. A restart from an export lost the handoff header](bug-J26-the-header-and-the-export.md)
- [J27. A node that had executed a block wrongly went on answering from it](bug-J27-a-refuted-node.md)
- [J28. A damaged node on an upgraded chain turned to genesis](bug-J28-genesis-after-an-upgrade.md)
- [J29. Joiners that named each other refused packet searches for ever](bug-J29-joiners-that-name-each-other.md)
- [J30. A stall never ended behind a sentry that had just fetched a chunked state](bug-J30-a-sentry-without-a-snapshot.md)
- [J31. A join could leave a dead connection, and the peer then refused the node](bug-J31-a-handshake-after-the-join.md)
- [J32. A node answers from a wrong execution until the next block is voted on](bug-J32-before-the-next-block.md)
- [J33. A node that never noted an upgrade can still try genesis (open)](bug-J33-an-upgrade-never-noted.md)
- [J34. A joiner took "none yet" for a denial](bug-J34-none-yet.md)
- [J35. A stall at the height of a sentry's snapshot still never ended](bug-J35-a-snapshot-too-late.md)
- [J36. A full block ended a subscription, and a slow one could miss events unawares](bug-J36-a-full-block-by-websocket.md)
- [J37. After a restart from an export, a node made by `join` never got the handoff header](bug-J37-a-joiner-after-an-export.md)
- [J38. On adoption, nodes pruned the blocks that their archives needed](bug-J38-pruned-while-filling.md)
- [J40. Asked by its hash, a node denied a block that it had pruned](bug-J40-a-pruned-block-by-hash.md)
- [J41. After an upgrade that was skipped, a damaged node would not replay](bug-J41-a-skipped-upgrade.md)
- [J42. A node skipped past its `halt-height`](bug-J42-skipped-past-its-halt.md)
- [J43. A joiner served a liar's genesis file as its own](bug-J43-a-liars-genesis-handed-on.md)
- [J44. One lying RPC server, if it was named first, kept a node from joining](bug-J44-the-first-servers-word.md)
- [J45. Validators that had joined do not begin a chain from an export by themselves](bug-J45-joined-and-then-exported.md)
- [N8. One peer could alter a snapshot extension, and damaged compiled code stayed until a start](bug-N8-unchecked-extensions.md)
- [V1. A backlog larger than a block stopped a courier for good](bug-V1-backlog-larger-than-a-block.md)
- [V2. A courier's own gas estimate made it shun an innocent sender](bug-V2-own-gas-estimate.md)
- [V3. Nodes that were cut off together served an old state as the latest](bug-V3-cut-off-together.md)
- [V4. A node whose clock was slow gave wrong answers when it was cut off](bug-V4-slow-clock.md)
- [V5. After a pause, a node never asked the `rpc_servers` that would prove it behind](bug-V5-asking-after-a-pause.md)
- [V6. A standard node passed nothing on at SIGTERM](bug-V6-nothing-passed-on.md)
- [V7. A standard node's searches silently lacked what its index had yet to rebuild](bug-V7-half-built-index.md)
- [V8. A fast node gave a code from an old state by `broadcast_tx_commit` and `check_tx`](bug-V8-codes-by-other-routes.md)
- [V9. While catching up, gRPC and REST refused past heights and committed transactions](bug-V9-the-past-over-grpc.md)
- [V10. A delay that never varied was taken for a clock that is ahead](bug-V10-steady-delay.md)
- [V11. A slow clock hides a steady delay (fixed but for a limit)](bug-V11-slow-clock-and-delay.md)
- [V12. A block was overdue by the node's own setting, and not by the chain's pace](bug-V12-the-nodes-own-pause.md)
- [V13. Payments wait over 60 s behind full mempools, on standard nodes](bug-V13-full-mempools.md)
- [V14. A search by hash is empty between a commit and its indexing](bug-V14-empty-before-the-index.md)
- [V15. Nodes that were each other's servers kept a lead that was gone](bug-V15-each-others-time.md)
- [N3. Any peer could tell which node is a validator's](bug-N3-distances.md)
- [V16. A standard node revived a payment that a block had failed](bug-V16-revived-by-a-standard-node.md)
- [V17. The same bytes, sent again, got a final code though they were saved](bug-V17-sent-again.md)
- [V18. A fast node denied a saved payment whose results were damaged](bug-V18-damage-taken-for-pruning.md)
- [V19. A block that was half indexed stayed so, if the node next ran as another kind](bug-V19-an-old-hole.md)
- [V20. A standard node that discards results left blocks out of its searches](bug-V20-discarded-results.md)
- [V21. A search lacked the block that the node had just shown](bug-V21-the-last-block.md)
- [V22. After a restart from an export, earlier payments had never happened](bug-V22-before-the-export.md)
- [V23. `GetTx` said a bare "not found" by any route but gRPC](bug-V23-bare-not-found.md)
- [V24. On stock IAVL, a key was called absent at a height that the node lacked](bug-V24-absent-at-a-lost-height.md)
- [V25. A node without the block in its index gave code 32 to bytes that were saved](bug-V25-sent-again-to-a-joiner.md)
- [V26. A stock node could revive a payment that a block had failed](bug-V26-revived-by-a-stock-node.md)
- [V27. A round trip from before a delay excused it](bug-V27-an-old-round-trip.md)
- [V28. A standard node that lacked old blocks never said that a payment had failed for its fee](bug-V28-a-failure-called-a-repeat.md)
- [V29. At a software upgrade, a standard validator took nothing from a node that was still halted](bug-V29-yeses-lost-at-an-upgrade.md)
- [V30. A standard node that was stopped below the height at which its peers started lost its yeses](bug-V30-stopped-below-its-peers-start.md)
- [V31. A node that had halted for an upgrade refused a search by hash over REST and gRPC](bug-V31-a-search-of-a-halted-node.md)
- [V32. On stock IAVL, a prefix was read from the latest state, whatever height was named](bug-V32-a-prefix-at-a-height.md)
- [V33. V24 was still there by gRPC and REST](bug-V33-absent-by-grpc.md)
- [V34. A payment that one node refuses can take effect from another that had accepted it](bug-V34-refused-and-held-elsewhere.md)
- [V35. On stock IAVL, a node that had joined could call a key absent below its snapshot](bug-V35-absent-below-a-snapshot.md)
- [V36. With IAVL's index on, a query of one height could get the next block's values](bug-V36-the-next-blocks-values.md)
- [V39. On stock IAVL, a list was cut short if its height was pruned meanwhile](bug-V39-a-list-cut-short.md)
- [V37. One address could turn others' codes into `catching up`](bug-V37-one-queue-for-refusals.md)
- [V38. An application that did not read `iavl-disable-fastnode` kept IAVL's index on](bug-V38-an-application-that-never-asked.md)
- [V40. One transaction that a larger set left no room for jammed every standard mempool](bug-V40-no-room-beside-the-votes.md)
- [V41. A stopped node brought back a payment that had got a code for its sequence](bug-V41-a-successor-carried-over-a-stop.md)
- [V42. While heartbeats came, one transaction that wanted a whole block stopped all others on standard nodes](bug-V42-a-whole-block-beside-heartbeats.md)
- [V43. V42's fix let one account keep the gate shut](bug-V43-turns-by-height.md)
- [V44. Bytes that had been saved were called too large once the limit had fallen](bug-V44-saved-and-called-too-large.md)
- [V45. `block_search` counted blocks that were pruned, and left their places empty](bug-V45-pruned-blocks-were-counted.md)
- [V47. On stock IAVL, a node that had joined answered for one older height from a part of its tree](bug-V47-a-part-for-the-whole.md)
- [V46. One late block ended a stopping node's handing on, and a stall still does](bug-V46-one-late-block.md)
- [V51. On a standard node, `check_tx` used up the sequence](bug-V51-a-question-used-the-sequence.md)
- [V52. One lying RPC server had a node drop its yeses, and can where no other speaks](bug-V52-a-liar-struck-out-yeses.md)
- [V48. Bytes that had been saved were told that the mempool is full](bug-V48-saved-and-told-full.md)
- [V49. A node reported a payment's failure while it held it for another block](bug-V49-failed-and-still-waiting.md)
- [V50. `block_search` counted a block that was pruned as the page was read](bug-V50-pruned-under-the-page.md)
- [F1. Two transactions that shared eight bytes of hash filled the mempool](bug-F1-namesakes.md)
- [F2. Two transactions halted a chain whose `ProcessProposal` runs the ante handler](bug-F2-two-classes.md)
- [F3. One large transaction made a new home's peers hang up on it](bug-F3-large-transaction.md)
- [F4. Strangers could keep a new validator's heartbeats out of an old node](bug-F4-heartbeats-among-strangers.md)
- [F5. A transaction that no block took kept the mempool full](bug-F5-no-block-takes-it.md)
- [F6. A proposer could erase every accepted transaction, where gas is limited](bug-F6-no-block-gas.md)
- [F7. Votes could take whole blocks from payments](bug-F7-votes-take-blocks.md)
- [F8. A restart revived a payment that had failed, and lost an accepted one](bug-F8-stale-log.md)
- [F9. A receipt covered offers that had been dropped unread](bug-F9-dropped-unread.md)
- [F10. `Ordinary` passed over an application's own rules](bug-F10-ordinary-rules.md)
- [F11. One good signature vouched for a forged one](bug-F11-signature-cache.md)
- [F12. Any client's simulation held up blocks for seconds](bug-F12-simulation.md)
- [F13. A listed peer that lied brought about a false yes](bug-F13-lying-peer.md)
- [F14. A proposer could void a yes by padding the payment](bug-F14-padding.md)
- [F15. A sequence was called wrong while its predecessor was only late](bug-F15-predecessor-in-the-log.md)
- [F16. The index gave false answers in two cases](bug-F16-index.md)
- [F17. The service `ABCIQuery` went round the application's locks](bug-F17-abci-query.md)
- [F18. A standard node said yes after SIGTERM, and did not hand that on](bug-F18-yes-while-stopping.md)
- [F19. Forged payments kept the front of the waiting list](bug-F19-forged-tickets.md)
- [F20. One stranger shut a standard node's door to all wallets](bug-F20-the-door.md)
- [F21. A standard node that restarted itself lost the payments that it had accepted](bug-F21-lost-in-a-restart.md)
- [F22. A stranger's copy of a multisig's payment got the original a final code](bug-F22-a-multisigs-copy.md)
- [F23. A copy could burn a payment's fee](bug-F23-a-copy-takes-its-place.md)
- [F24. A fast node that skipped blocks dropped what it had kept](bug-F24-kept-and-skipped.md)
- [F25. A fast node called for an upgrade before it had voted for that block](bug-F25-an-upgrade-called-too-soon.md)
- [F26. A block of payments with two signers made a fast node drop valid ones](bug-F26-two-signers.md)
- [F27. Over a websocket a fast node took one transaction a block](bug-F27-one-payment-a-block.md)
- [F28. Fast validators that disagreed ran through rounds, and then waited for far longer](bug-F28-a-halt-that-ran-through-rounds.md)
- [F29. Fast nodes kept for good a transaction that no block could hold](bug-F29-too-large-for-any-block.md)
- [F30. A standard node that started again as a fast one did not offer what it had carried](bug-F30-carried-to-another-kind.md)
- [F31. A standard node said yes to a transaction that fast validators never took](bug-F31-a-yes-that-fast-validators-never-took.md)
- [F32. `broadcast_tx_commit` timed out on a websocket that had unsubscribed](bug-F32-a-commit-after-unsubscribing.md)
- [F33. Heavy transactions could keep heartbeats out of all of one fast validator's blocks](bug-F33-always-the-heavy-ones-turn.md)
- [F34. A fast node's log outlived a spell as a standard node](bug-F34-a-log-outlives-a-change-of-kind.md)
- [F35. `start --check` deleted a fast node's log](bug-F35-a-check-that-deleted.md)
- [F36. A fast node's search missed negative numbers, and `tx.hash EXISTS`](bug-F36-signs-and-hashes.md)
- [M1. During a held update a validator could sign twice unslashed](bug-M1-held-stake.md)
- [M2. Two tiny validators could keep the gate shut for ever](bug-M2-patience.md)
- [M3. The gate opened into 12 absent proposers in a row](bug-M3-first-proposers.md)
- [M4. One coin stalled the chain after a return to staking](bug-M4-one-coin.md)
- [M5. A later release without `Provider` halted the chain](bug-M5-later-release.md)
- [M6. Governance could free the old stake before the changeover settled](bug-M6-liability.md)
- [M7. An unusable set froze the validators with no alarm](bug-M7-unusable-set.md)
- [M8. A chain could not restart without validators that were gone](bug-M8-export.md)
- [M9. The swap could rest on heartbeats that were a day old](bug-M9-old-heartbeats.md)
- [M10. A provider channel could become impossible to close](bug-M10-late-close.md)
- [M11. A late listed validator's pay went to the others](bug-M11-late-pay.md)
- [M12. Absent neighbours kept the gate shut](bug-M12-neighbours.md)
- [M13. Four small faults in the module](bug-M13-small-things.md)
- [M14. A restart from an export of L settled the changeover at once](bug-M14-old-genesis-time.md)
- [M15. Until the first plan, dead validators were said to be signing](bug-M15-signing-before-a-plan.md)
- [M16. A larger set halted the chain for good](bug-M16-larger-set.md)
- [M17. A far smaller set could not make its first block under load](bug-M17-smaller-set.md)
- [A1. `rehearse --state` deleted `OUT/fork`, whatever it was](bug-A1-out-fork-deleted.md)
- [A2. A wrapped staking module halted the chain at the swap](bug-A2-other-set.md)
- [A3. A chain on which every payment failed after the switch passed](bug-A3-failed-payments-passed.md)
- [A4. The conformance test passed applications that fail at the switch](bug-A4-conformance.md)
- [A5. Gaia could not be rehearsed](bug-A5-daemon-missed-its-genesis.md)
- [A6. Adding a provider later stopped the chain at that upgrade](bug-A6-provider-later.md)
- [A7. The route `consumer` took over other ports](bug-A7-ports.md)
- [A8. The default `extension-folders` missed Gaia's light clients](bug-A8-light-client-folders.md)
- [A9. `Load` could move x/distribution ahead of x/mint](bug-A9-turn.md)
- [A10. `--state` copied a remote signer's key](bug-A10-signers-key-copied.md)
- [A11. Couriers served a dead client that bore the provider's name](bug-A11-a-dead-client-of-the-provider.md)
- [A12. `start --check` passed addresses that a start refuses](bug-A12-check-passed-bad-addresses.md)
- [A13. `propose check --list` passed a proposal whose other messages could replace the plan](bug-A13-a-roster-and-other-messages.md)
- [A14. One node that was behind made the tools report a stall](bug-A14-one-node-behind.md)
- [A15. One node that was behind silenced the critical alerts](bug-A15-silenced-alerts.md)
- [A16. `export` failed once the latest handoff had changed no validator](bug-A16-export-after-an-amendment.md)
- [A17. A payee in capitals passed the checks, and failed the plan](bug-A17-a-payee-in-capitals.md)
- [A18. `start --check` passed ten settings that a start refuses](bug-A18-a-check-that-passed.md)
- [A19. A listing could show a payee that its key had not signed](bug-A19-a-field-twice.md)
- [A20. A pending plan hid a held update from `status`, the doctor and the alert](bug-A20-a-plan-hid-a-hold.md)
- [A21. No node could start from an export if a v2 client had its counterparty's id](bug-A21-a-client-and-its-namesake.md)
- [A22. The doctor dropped its checks of the source in power once a later plan was cancelled](bug-A22-a-cancelled-plan-hid-the-provider.md)
- [A23. `larkspurd export` ignored `--jail-allowed-addrs`](bug-A23-an-ignored-flag.md)
- [A24. After a restart under a new id, `export` refused the earlier handoff's header](bug-A24-the-former-ids-header.md)
- [C1. One answer from an endpoint crashed the courier](bug-C1-panics-from-an-endpoint.md)
- [C2. A stranger's client whose trust level overflows emptied the account](bug-C2-overflowing-trust-level.md)
- [C3. A lying endpoint emptied the account in seconds](bug-C3-a-liar-empties-the-account.md)
- [C4. One large acknowledgement stopped rescue on a whole connection](bug-C4-one-large-acknowledgement.md)
- [C5. One spoiled copy of header L was kept until a restart](bug-C5-a-spoiled-copy-of-l.md)
- [C6. The 33rd client was never kept, and expired ones counted](bug-C6-the-33rd-client.md)
- [C7. One endpoint that had stopped turned rescue off](bug-C7-a-stopped-endpoint.md)
- [C8. `propose check` passed a proposal that halts the chain](bug-C8-a-proposal-that-halts.md)
- [C9. A client that needed more headers than fit a request never crossed](bug-C9-a-long-path.md)
- [C10. `propose` took a stranger's connection for the only one](bug-C10-the-only-connection.md)
- [C11. Strangers' clients could use up the whole budget for refreshes](bug-C11-the-reserve-for-refreshes.md)
- [C12. The doctor gave a tick for a courier that would not do the work](bug-C12-a-tick-for-an-idle-courier.md)
- [C13. A lying endpoint could fill a courier's memory with events](bug-C13-events-fill-the-memory.md)
- [C14. Packets behind an unwritten acknowledgement were never refunded](bug-C14-an-unwritten-acknowledgement.md)
- [C15. An endpoint that hangs cost 10 s for every transaction](bug-C15-a-hanging-endpoint.md)
- [C16. One transaction broke `status --json` for good](bug-C16-the-year-10000.md)
- [C17. The headline sent away validators of the new set](bug-C17-who-may-leave.md)
- [C18. `propose plan --patience 0s` wrote two minutes](bug-C18-a-patience-of-zero.md)
- [C19. An endpoint of the followed chain could spend every budget on true headers](bug-C19-a-longer-way.md)
- [C20. A liar could spend honest endpoints' last resort for the provider's messages](bug-C20-sending-alone-was-pinned.md)
- [C21. The bound on events was for each route](bug-C21-events-of-many-routes.md)
- [C22. A lying endpoint could empty an account that held less than its budgets](bug-C22-a-modest-account.md)
- [C23. A stranger's older clients could keep an unnamed one from the handoff header](bug-C23-clients-behind-a-strangers.md)
- [C24. One lying endpoint could hide evidence until the courier restarted](bug-C24-hidden-evidence.md)
- [C25. One lying endpoint could have an innocent sender shunned for an hour](bug-C25-an-innocent-sender-shunned.md)
- [C26. With several links, an endpoint of the chain could be preferred for good](bug-C26-turns-that-cancel.md)
- [C27. A liar's survey could have an honest pair's last resort pay](bug-C27-a-liars-survey.md)
- [C28. A liar on each chain can hide a courier's funds](bug-C28-a-liar-on-each-chain.md)
- [C29. One forged event had an innocent sender shunned for an hour](bug-C29-a-forged-event.md)
- [C30. One endpoint could say that a handoff was near, for ever](bug-C30-a-handoff-that-was-made-up.md)
- [C31. Packets on a half-open channel were never refunded](bug-C31-a-half-open-channel.md)
- [C32. A false chain's handoff could use up a courier's gas for the real one](bug-C32-a-false-chains-handoff.md)
- [C33. One endpoint could cut a handoff's season to nothing](bug-C33-a-season-cut-short.md)
- [C34. An acknowledgement that did not decode was kept for good](bug-C34-an-acknowledgement-that-does-not-decode.md)
- [C35. One padded proof had an innocent sender shunned for an hour](bug-C35-a-padded-proof.md)
- [C36. An event could name another channel](bug-C36-an-event-that-names-another-channel.md)
- [C37. One endpoint could hide a client from the questions that were put to another](bug-C37-a-shared-list-of-clients.md)
- [C38. The first link decided for all whether a handoff was near](bug-C38-the-first-link-decided.md)
- [C39. An endpoint that hid a commitment had a channel closed over an acknowledgement](bug-C39-a-hidden-commitment.md)
- [C40. A forgery that was repeated outlasted every honest turn](bug-C40-a-forgery-repeated.md)
- [C41. An endpoint that had a batch split had a channel closed over an acknowledgement](bug-C41-a-split-batch.md)
- [C42. With many endpoints and a small budget, no gas opened at the real handoff](bug-C42-parts-too-small.md)
- [C43. One liar with a new client can have its own part of the gas for a handoff spent early](bug-C43-one-liars-new-client.md)
- [C44. A forgery hid an event that the honest endpoint had not indexed](bug-C44-a-forgery-and-a-gap.md)
- [C45. One sender of dear packets could take most of a handoff's small parts](bug-C45-dear-packets-and-small-parts.md)
- [C46. A closing that waited ended the honest endpoint's turns](bug-C46-a-closing-ends-turns.md)
- [C47. A stall at the handoff shut the gas that is kept for it](bug-C47-a-stall-shuts-the-gas.md)
- [U1. A clean restart turned the live checks off](bug-U1-clean-restart-excused.md)
- [U2. A node that came back could serve stale state, and 1.7 passed](bug-U2-stale-answers-passed.md)
- [U3. False results from an honest node passed](bug-U3-false-results.md)
- [U4. A fork that showed only in precommits passed](bug-U4-fork-in-precommits.md)
- [U5. Only one node had to serve header L](bug-U5-one-node-served-l.md)
- [U6. A lasting `slow` or `throttle` turned off 6.1 and `comeback`](bug-U6-slow-excused-everything.md)
- [U7. A record whose load stopped early passed](bug-U7-load-cut-short.md)
- [U8. Any fault gave a stall a window of its own in 4.3](bug-U8-any-fault-opened-a-window.md)
- [U9. One dishonest key excused any stall at L+1](bug-U9-dishonest-key-excused-a-stall.md)
- [U10. A stall at the end forgave every yes that was lost before it](bug-U10-stall-forgave-a-lost-yes.md)
- [U11. `equivocate` on a relayer excused its links](bug-U11-equivocating-relayer.md)
- [U12. `changeover-review` passed three kinds of lie](bug-U12-review-passed-lies.md)
- [U13. Scenarios that could never run were not refused](bug-U13-hopeless-scenarios.md)
- [U14. A damaged manifest panicked the audit](bug-U14-damaged-manifest.md)
- [U15. A panic never changed the verdict](bug-U15-panic-left-the-verdict.md)
- [U16. Whether a validator voted again was not checked](bug-U16-mute-validator-passed.md)
- [U17. A liar and a dead node left "no quorum" while blocks went on](bug-U17-liars-left-no-quorum.md)
- [U18. A record with no answers about the newest state passed](bug-U18-nobody-was-asked.md)
- [U19. Liars outvoted the honest nodes behind a gateway](bug-U19-liars-outvoted-the-gateway.md)
- [U20. A gateway said that a payment was not kept, though another node had it](bug-U20-a-gateway-denied-it.md)
- [U21. A record whose survey was cut short passed](bug-U21-a-survey-cut-short.md)
- [K1. Many accounts use up the budget for packets (open)](bug-K1-many-accounts.md)
- [K2. A block that was never indexed was lost once its state was pruned](bug-K2-unindexed-and-pruned.md)
- [K3. Nothing was carried over a connection with a delay](bug-K3-a-connection-with-a-delay.md)
- [K4. The doctor passed a gas price that a link would refuse](bug-K4-the-doctors-blind-spots.md)
- [K5. Standard nodes that are short of cores starve senders and relayers (open)](bug-K5-few-cores.md)
- [K6. L was committed once a single new validator had it](bug-K6-one-new-validator.md)
- [K7. A set that was restored whole, and cut off, forked](bug-K7-restored-whole.md)
- [K8. Behind stock nodes, a stall can need an operator (open)](bug-K8-stock-sentries.md)
- [K9. The copy of the last commit could be lost by itself](bug-K9-last-commit.md)
- [K10. A standard node once stood still for 30 s in block sync](bug-K10-block-sync-stands-still.md)
- [K11. Full blocks left no room for heartbeats](bug-K11-full-blocks.md)
- [K12. Nothing checked that `Ordinary.Install` comes last](bug-K12-ordinary-last.md)
- [K13. Hermes alone left acknowledgements undelivered (open)](bug-K13-hermes-alone.md)
- [K14. Tests had been made milder (open)](bug-K14-milder-tests.md)
- [K15. A great backlog can outlast the drain](bug-K15-backlog.md)
- [K15 again: a backlog on four cores](a-backlog-on-four-cores.md)
- [K16. Strangers overwhelm sentries that are short of cores](bug-K16-strangers-on-few-cores.md)
- [Two flaws of following that the model showed](bug-follow-what-time-outdates.md)
- [C48. A courier froze the client of a hub that had upgraded honestly](bug-C48-an-upgrade-taken-for-a-fork.md)
- [C49. A courier let a client expire when its host's blocks were slower than the clock drift](bug-C49-always-too-new.md)
- [C50. An endpoint that answered was taken for a healthy one](bug-C50-an-endpoint-that-only-answers.md)
- [C51. A courier could not update an upgraded client if stake had moved](bug-C51-an-upgraded-client-never-updated.md)
- [C52. After a recovery, a courier reported a fork from an expired header](bug-C52-a-report-from-an-expired-header.md)
- [C53. After a new chain id, a courier said `unreachable` at every block](bug-C53-a-handoff-of-a-former-id.md)
- [C54. On a connection that Hermes had opened, forgers with under two-thirds went unpunished](bug-C54-a-client-that-cannot-punish.md)
- [C55. A message that kept failing showed no risk](bug-C55-a-stranded-packet-shows-no-risk.md)
- [C56. Old packets whose events were gone kept new ones from being rescued](bug-C56-old-packets-take-every-search.md)
- [C57. One wrong date kept a courier's budget from renewing](bug-C57-a-budget-dated-ahead.md)
- [C58. A courier dropped the evidence from a chain's time as a stock consumer](bug-C58-a-stock-consumers-evidence.md)
- [C59. Rewards in a voucher never reached the provider's validators](bug-C59-rewards-in-a-voucher.md)
- [C60. A cancelled plan left false risks behind](bug-C60-risks-of-a-cancelled-plan.md)
- [C61. `status` and `doctor` overstated what a set could spare](bug-C61-power-to-spare.md)
- [C62. Behind a rate limit, a courier never delivers L](bug-C62-servers-that-limit-their-callers.md)
- [C63. After the chain has left, a provider's validators can forge headers above L unpunished](bug-C63-forgeries-after-leaving.md)
- [C64. A courier silently skips evidence from before its endpoint joined](bug-C64-evidence-below-an-endpoints-blocks.md)
- [C65. A lagging spare on each chain stopped rescue](bug-C65-lagging-spares.md)
- [C66. A stuck spare had the handoff's header paid for again and again](bug-C66-a-header-paid-for-again.md)
- [C67. A courier was stuck behind its own cheap transaction](bug-C67-stuck-behind-a-cheap-transaction.md)
- [C68. A courier took its own refunds for a rival's work](bug-C68-refunds-taken-for-a-rival.md)
- [C69. A lagging endpoint got only expired transactions](bug-C69-expired-when-signed.md)
- [C70. A limit by the minute was never paced](bug-C70-a-limit-by-the-minute.md)
- [C71. A limited spare held up a good endpoint](bug-C71-a-limited-spare.md)
- [C72. A mute endpoint shut out a lagging one](bug-C72-a-mute-endpoint-beside-a-lagging-one.md)
- [C73. `block_search` denied a packet that a block had sent](bug-C73-block-search-denied-a-packet.md)
- [C74. Fifty packets that a node lacks stop Hermes](bug-C74-fifty-packets-that-the-node-lacks.md)
- [C75. Some keys that a server quoted were still printed](bug-C75-keys-quoted-alone.md)
- [C76. A committed transaction was called passed over](bug-C76-committed-yet-passed-over.md)
- [C77. The first minute's allowance is used at once](bug-C77-the-first-minutes-allowance.md)
- [D3. A marked test could not fail](bug-D3-a-mark-that-could-not-fail.md)
- [G51. A validator that was wiped just after the handoff forked the chain](bug-G51-wiped-with-no-recent-vote.md)
- [G52. A key that moved with its sign state lost its lock, and forked the chain](bug-G52-a-moved-key-lost-its-lock.md)
- [G53. A standby with the default timers double-signed beside a healthy holder](bug-G53-a-standby-with-a-shorter-timer.md)
- [G54. A standby voted ahead against another home's lease](bug-G54-a-standby-voted-ahead.md)
- [G55. The override failed under sudo](bug-G55-the-override-under-sudo.md)
- [G56. A remote signer that answered with only a time and a signature stalled the handoff for good](bug-G56-a-terse-signer.md)
- [G57. A node kept a false warrant, and its peers dropped it as a forger](bug-G57-an-unverified-answer.md)
- [G58. An idle standby kept a stall going](bug-G58-an-idle-standby.md)
- [G59. Each restart of the holder doubled a standby's wait](bug-G59-a-standbys-wait-doubled.md)
- [G60. A standby on the same signer cost the holder up to half of its votes](bug-G60-warrants-by-turns.md)
- [G61. With a remote signer, coming back from an unmodified node counted as lost sign state](bug-G61-back-from-stock.md)
- [G62. A stall does not end if a remote signer has votes that reached nobody](bug-G62-a-signer-that-is-ahead.md)
- [G63. A restart stalls the chain if a needed validator is behind a distant unmodified node](bug-G63-a-distant-stock-node.md)
- [G64. With a read-only `config`, a validator withholds every precommit, and does not say so](bug-G64-a-read-only-config.md)
- [G65. The doctor points a healthy standby's operator to the override](bug-G65-the-doctor-on-a-standby.md)
- [G66. A lease can move sooner than its term of eight blocks](bug-G66-a-short-lease.md)
- [H1. Block L is committed, served and lost](bug-H1-a-lone-quorum-loses-L.md)
- [H2. New validators with fast clocks pass the gate, and halt the chain](bug-H2-fast-clocks-pass-the-gate.md)
- [H3. A clock that is slow for a moment ends a node's consensus](bug-H3-a-slow-clock-ends-consensus.md)
- [H4. One rollback by the new set destroys L](bug-H4-a-rollback-destroys-L.md)
- [H5. Setting a clock right stalls the chain](bug-H5-setting-a-clock-right.md)
- [J46. A join by snapshot never ends on a narrow link](bug-J46-a-snapshot-on-a-narrow-link.md)
- [K4-3. The rollback test failed now and then, by its own fault](bug-K4-3-a-flaky-rollback-test.md)
- [K4-17. An endpoint's key is printed](bug-K4-17-keys-printed.md)
- [K4-22. An update that lacks a live quorum is applied after `max_hold`, and stalls the chain](bug-K4-22-a-held-update-stalls.md)
- [K4-24. One client's gaps make an idle node refuse others](bug-K4-24-gaps-count-as-overload.md)
- [K4-26. One flipped bit in a small file stops a node](bug-K4-26-small-files-have-no-checksum.md)
- [K4-27. `status`, `doctor` and `export` panic on garbled answers](bug-K4-27-tools-panic-on-garbled-answers.md)
- [M12. The gate stays shut if the first proposers are absent and the old set's power is under 100](bug-M12-a-small-set-cannot-hand-over.md)
- [M18. One proposal crashed every node of ours](bug-M18-nested-junk.md)
- [M19. One valid payment split nodes by their `max-txs`](bug-M19-a-mempool-decides-a-result.md)
- [M20. BlockSTM split a chain in three ways](bug-M20-blockstm.md)
- [M21. A fast node's payments were missing from the block's gas](bug-M21-the-blocks-gas.md)
- [M22. On SDK 0.54, a cancelled optimistic execution stopped consensus](bug-M22-a-cancelled-execution.md)
- [M23. A staking parameter halted a consumer](bug-M23-parameters-halt-a-consumer.md)
- [M24. One parameter freed the old stake, and the offence was dropped](bug-M24-bond-denom-frees-the-stake.md)
- [M25. The shed cap filled up again, until 4% signed alone](bug-M25-the-shed-cap-refills.md)
- [M26. Strangers with 0.1% of a hub's stake took every seat of its follower](bug-M26-strangers-take-a-follower.md)
- [M27. The chain did not check a client's proof specs](bug-M27-proof-specs.md)
- [M28. A forger disarmed the report of its own fork](bug-M28-a-forger-disarms-the-report.md)
- [M29. Seats went on moving to a forged set after the client was frozen](bug-M29-steps-after-a-fork.md)
- [M30. After an export, absent proposers were passed over in seconds](bug-M30-an-export-cuts-the-wait.md)
- [M31. A key that signed twice in its early seat went unpunished](bug-M31-an-early-seat-signs-twice.md)
- [M32. An export of an older state claimed to be migrated](bug-M32-an-export-claims-to-be-migrated.md)
- [M33. With `--trace`, a joiner of a chain without IBC never became ready](bug-M33-trace-keeps-a-joiner-waiting.md)
- [M34. The gate misses a run of absent proposers that spans the end of their order](bug-M34-a-run-wraps-round.md)
- [M35. A restart from an export of the old set's last block drops the handoff bonus](bug-M35-an-export-drops-the-bonus.md)
- [M36. A plan that drops a reward denomination keeps from the provider what it had earned](bug-M36-pay-is-stranded.md)
- [M37. After a restart from an export with a report in flight, a provider punishes no more downtime](bug-M37-an-export-blocks-reports.md)
- [M38. A provider's validator that is shed is still paid in full](bug-M38-the-shed-are-paid.md)
- [M39. `query-gas-limit` also limits the node's own queries, so it may never become ready](bug-M39-query-gas-limit.md)
- [M40. A restart from an export at height 1 loses the handoff header](bug-M40-height-one-loses-the-header.md)
- [M41. A node that is killed in the block of an upgrade to SDK 0.54 cannot go on with the new program](bug-M41-killed-in-the-upgrade-block.md)
- [M42. After the unbonding period is lengthened on a chain that prunes, no new validator becomes ready](bug-M42-longer-unbonding-blocks-joiners.md)
- [M55. Three clean stops stalled the chain, though shedding the first two would do](bug-M55-the-wrong-leaver-is-shed.md)
- [M56. A clean stop between H and L stranded the chain, because an earlier leaver had its seat](bug-M56-a-stop-after-H-strands-L.md)
- [M57. A clean stop during another's pause stalled the chain for good](bug-M57-a-stop-during-a-pause.md)
- [M58. Two nodes that stopped within one slow block were gone before the chain could keep them](bug-M58-two-stops-in-a-slow-block.md)
- [M59. One validator's withdrawal voided another's notice](bug-M59-a-withdrawal-voids-a-notice.md)
- [N5. During a plan, a restart or a long halt costs a validator its seat, so one crash can then stall the chain](bug-N5-a-restart-costs-a-seat.md)
- [R1. In a stall, searches omitted a committed payment](bug-R1-searches-in-a-stall.md)
- [R2. After a restart from an export, searches said "none" of saved payments](bug-R2-searches-after-an-export.md)
- [R3. With two conditions on the height, a joiner's search was silently partial](bug-R3-two-readings-of-a-query.md)
- [R4. A joiner of an EVM chain gave null for every receipt](bug-R4-no-receipts-on-a-joiner.md)
- [R5. A node that was cut off took back receipts that it had given](bug-R5-a-cut-off-node-took-receipts-back.md)
- [R6. Discarded blocks of a former chain were served](bug-R6-blocks-of-a-former-chain.md)
- [R7. The SDK's node status paired a height with the next block's app hash](bug-R7-a-height-with-the-next-hash.md)
- [R8. gRPC and REST denied the block that they had just called the latest](bug-R8-the-latest-block-was-denied.md)
- [R9. One search for one result took memory in proportion to the index](bug-R9-a-search-held-every-match.md)
- [R10. At an upgrade's halt, Hermes could not upgrade a client](bug-R10-catching-up-at-a-halt.md)
- [R11. A healthy node said `catching up` to two lookups in five](bug-R11-overdue-by-the-nodes-own-timer.md)
- [R12. A node's own settings cap the pace that it measures](bug-R12-a-pace-capped-by-settings.md)
- [R13. After adoption, a pruned node refuses searches that it used to answer](bug-R13-an-empty-pruned-block-hides-the-old-index.md)
- [R14. On slow disks, every node of a healthy chain refuses queries at once](bug-R14-slow-commits-silence-every-node.md)
- [R15. A call by websocket goes on after its client has gone](bug-R15-a-websockets-call-outlives-it.md)
- [S1. One gRPC connection turned a stop into a crash, and lost a code 0](bug-S1-a-grpc-connection-defeats-a-stop.md)
- [S2. A stop hung up on wallets whose block had come](bug-S2-a-stop-drops-committed-answers.md)
- [S3. A stop cut off websockets and gRPC-web, and their payments then ran](bug-S3-a-stop-cuts-websockets.md)
- [S4. A new subscription skipped the block after `/status`'s](bug-S4-a-new-subscription-skips-a-block.md)
- [S5. On a Unix socket, one websocket's end silenced all the others](bug-S5-silent-on-a-unix-socket.md)
- [S6. One malformed block from a stranger took 5 GB](bug-S6-one-block-takes-gigabytes.md)
- [S7. One query read a whole store into memory](bug-S7-one-query-reads-a-whole-store.md)
- [S8. Batches and unfinished heads got past the RPC's 256 MB](bug-S8-past-the-rpcs-memory-limit.md)
- [S9. A panic in our part of a gRPC call would have ended the node](bug-S9-a-panic-in-a-grpc-call.md)
- [S10. gRPC and REST bounded no total of memory, and a page could be the whole state](bug-S10-grpc-and-rest-had-no-total.md)
- [S11. A query went through a whole store after its client had gone](bug-S11-a-query-for-nobody.md)
- [S12. An idle node took only 32 small requests that named no length](bug-S12-small-chunked-requests.md)
- [S13. One page of a search has no bound in bytes](bug-S13-a-page-of-full-blocks.md)
- [S14. `genesis validate` refuses the export of a chain that holds a voucher](bug-S14-an-export-with-a-voucher.md)
- [T64. A few failed reads make pruning delete the live state](bug-T64-a-failed-read-prunes-live-state.md)
- [T65. A failed read gives "no balance"](bug-T65-a-failed-read-gives-no-balance.md)
- [T66. A repair of the state deletes the only index](bug-T66-a-repair-deletes-the-index.md)
- [T67. One bad bit, and an archive serves none of its blocks](bug-T67-one-bad-block-ends-an-archive.md)
- [T68. An empty app.toml is replaced by defaults, which prune an archive](bug-T68-empty-settings-prune-an-archive.md)
- [T69. A node that restarts itself loses its variables, or makes a new key](bug-T69-a-restart-loses-settings-and-keys.md)
- [T70. A restored archive gives up its history](bug-T70-a-restored-archive-skips.md)
- [T71. Data of which one database is a mount point is half set aside](bug-T71-a-mounted-database-is-half-set-aside.md)
- [T72. The manual's backup lacks the blocks that a repair has shelved](bug-T72-the-backup-lacks-the-shelf.md)
- [T73. A second migration hides the old index](bug-T73-a-second-migration-hides-the-old-index.md)
- [T74. The upgrade's advice on db_dir hides former blocks](bug-T74-a-moved-shelf-is-not-found.md)
- [T75. A power cut after an upgrade leaves a node that cannot start](bug-T75-a-power-cut-empties-the-upgrades-note.md)
- [T76. One failed write leaves a validator hung](bug-T76-a-failed-write-hangs-the-node.md)
- [T77. A join takes a snapshot from before an upgrade](bug-T77-a-snapshot-from-before-an-upgrade.md)
- [T78. The chunked store overwrites a backup by hard links](bug-T78-a-backup-by-hard-links.md)
- [V53. A holder that had not caught up handed nothing on](bug-V53-no-handing-on-before-catching-up.md)
- [V54. One refused transaction kept all later ones from being handed on](bug-V54-one-refusal-ended-the-request.md)
- [V55. Code 0 was given below the validators' price (closed after 0.3.0)](bug-V55-code-0-below-the-validators-price.md)
- [V56. With `keep-invalid-txs-in-cache`, a code 0 did not survive a flush](bug-V56-stuck-in-the-cache.md)
- [V57. With `recheck = false`, an expired payment kept getting code 0](bug-V57-expired-without-rechecks.md)
- [V58. A backlog from before the gate opened vanished with the old set (closed after 0.3.0)](bug-V58-lost-with-the-old-set.md)
- [V59. A stranger could have a code 0 dropped after a minute](bug-V59-dropped-after-a-minute.md)
- [V60. An accepted Ethereum payment was dropped after 8 s of a high base fee](bug-V60-an-ethereum-payment-dropped-after-8-s.md)
- [V61. An Ethereum transaction whose nonce was ahead left the disks after 8 s](bug-V61-a-nonce-ahead-left-the-disks.md)
- [V62. A sped-up Ethereum payment was accepted on no disk](bug-V62-a-replacement-on-no-disk.md)
- [V63. An entry could be dropped as it became owed, or rest on a stranger](bug-V63-two-gaps-in-custody.md)
- [V64. A stranger's transactions became owed by being passed on](bug-V64-a-strangers-word-became-owed.md)
- [V65. A crowded node said `has not kept` of a payment that it had kept](bug-V65-has-not-kept-of-what-was-kept.md)
- [V66. With `--trace`, a failure in a block was taken to have changed nothing](bug-V66-trace-hid-a-used-sequence.md)
- [V67. A node that lacked old blocks could give a code to bytes that had run](bug-V67-a-code-for-bytes-that-may-have-run.md)
- [V68. On an EVM chain, `check_tx` sent the payment](bug-V68-check-tx-sent-a-payment.md)
- [V69. Payments with code 0 waited for good behind an unmodified sentry](bug-V69-stuck-behind-an-unmodified-sentry.md)
- [V70. By REST, a refusal with raw bytes came as "failed to marshal error message"](bug-V70-a-refusal-that-was-no-text.md)
- [V71. On a websocket, a transaction that comes early blocks all behind it](bug-V71-an-early-payment-blocks-a-websocket.md)
- [V72. A payment that comes early is refused after 3 s, not 8](bug-V72-an-early-payment-is-refused-too-soon.md)
- [V73. With CometBFT's mempool, a vote does not get through a full one](bug-V73-a-vote-waits-in-a-full-mempool.md)
- [V74. With narrow links, one burst of payments stalls the chain for minutes](bug-V74-a-burst-stalls-narrow-links.md)
- [V75. A node can know the validators' price, and yet have no way to them at it (closed after 0.3.0)](bug-V75-a-price-with-no-way.md)
- [V76. One payment that waited for a replacement kept the whole old set from leaving](bug-V76-copies-held-the-old-set.md)
- [K4-14. A warrant of any age rotates a listed key](bug-K4-14-an-old-warrant-rotates-a-key.md)
- [K4-15. A revoked key still uses up sequences](bug-K4-15-a-revoked-key-uses-sequences.md)
- [V120. A lying peer placed a true acknowledgement in the wrong transaction](bug-V120-an-acknowledgement-in-the-wrong-transaction.md)
- [V121. A returning node called the state before a stall's block the latest](bug-V121-the-state-before-a-stall.md)
- [V122. A good payment's simulation failed](bug-V122-a-simulation-across-a-block.md)
- [V123. `GetTx` denied a payment that the node had just called committed](bug-V123-gettx-denied-a-fresh-commit.md)
- [V124. A query could wait for 16.5 s](bug-V124-waits-that-added-up.md)
- [V125. A node that was behind refused old results by gRPC](bug-V125-old-results-refused-by-grpc.md)
- [V126. A refusal advised passing over a good packet](bug-V126-advice-to-pass-over-a-good-packet.md)
- [V127. On slow disks every node of a healthy chain said that it was catching up](bug-V127-status-at-a-slow-commit.md)
- [V128. Simulations waited four blocks for a quorum that had gone](bug-V128-a-quorum-that-had-gone.md)
- [V129. A `check_tx` that waited for a quorum held up queries](bug-V129-a-check-that-kept-its-turn.md)
- [V130. A slow clock hides a steady delay that something could show](bug-V130-a-delay-that-could-be-seen.md)
- [S15. REST hung up on callers that it used to queue](bug-S15-rest-hung-up-on-a-crowd.md)
- [S16. Hermes could not list a channel with over 50,000 packets](bug-S16-hermes-and-a-long-list.md)
- [S17. Four searches that waited for a block held up every relayer](bug-S17-waiting-searches-kept-their-turns.md)
- [S18. A gRPC client with an open stream was hung up on](bug-S18-an-open-stream-kept-all-room.md)
- [S19. A narrow search of an index from before adoption failed](bug-S19-a-narrow-search-of-an-adopted-index.md)
- [S20. The bound on pages could cut a block's transactions short](bug-S20-a-blocks-transactions-cut-short.md)
- [S30. Unread answers of gRPC reflection, and small ones, had no bound](bug-S30-unread-grpc-answers.md)
- [S31. Large calls by websocket, and large broadcasts by gRPC, ran all at once](bug-S31-large-websocket-messages.md)
- [S32. Go's memory limit left no slack below the manual's figure](bug-S32-no-slack-below-the-manuals-memory.md)
- [S33. Three kinds of work have no total of memory](bug-S33-work-with-no-total.md)
- [S34. On SDK 0.55, a stranger's block could have 61 MB whatever the chain's limit](bug-S34-a-larger-floor-on-sdk-55.md)
- [G67. A set that was away for five minutes needs the override](bug-G67-a-long-outage-needs-the-override.md)
- [G68. An upgrade from 0.2.0 in a container can stall](bug-G68-an-upgrade-in-containers.md)
- [G69. A standby on the holder's signer forgets that at a restart](bug-G69-a-restarted-standby.md)
- [G70. A new validator's standby stalled the chain at L+2](bug-G70-a-standby-at-the-handoff.md)
- [G71. An upgrade that halted at H stalled the new set](bug-G71-an-upgrade-at-h.md)
- [G72. A kill early in the first start made the guard forget an upgrade's halt](bug-G72-a-halt-forgotten.md)
- [G73. An idle standby's word counted against its key](bug-G73-a-standby-said-it-forgot.md)
- [G74. After a failover, cut-off nodes served an old state as the latest](bug-G74-a-replaced-holders-pulses.md)
- [G80. A stale file in the machine's memory vouched for an old snapshot](bug-G80-a-stale-memo.md)
- [G81. A key signed again where the machine's memory said that it had](bug-G81-signed-again-at-the-memo.md)
- [G82. A holder that its standby had replaced vouched for an old snapshot](bug-G82-a-replaced-holder-stayed.md)
- [G83. A long pause needed the override if `/dev/shm` was full](bug-G83-a-pause-with-no-memo.md)
- [G84. A holder vouches for an old height after its standby was overridden](bug-G84-an-override-beside-a-running-holder.md)
- [G85. A standby with no warrant does not take over after an unheard prevote](bug-G85-a-standby-with-no-warrant.md)
- [G86. A stall does not end if only the machine's memory knows of a needed precommit](bug-G86-a-precommit-only-the-memo-knows.md)
- [G87. The guard believed damaged files, and took unread ones for empty](bug-G87-damaged-signing-files.md)
- [G88. A signer that restarted at a failover left its standby with no lease](bug-G88-a-signer-that-restarts.md)
- [G89. A standby kept its holder from showing that the chain had waited](bug-G89-a-standby-keeps-a-stall.md)
- [G90. A dead remote signer was not reported](bug-G90-a-dead-signer-is-not-reported.md)
- [G91. A standby cannot tell its holder's signer after a proposal or a grant (open)](bug-G91-a-holder-lost-after-a-grant.md)
- [G92. With a signer that refuses by hanging up, no standby took over](bug-G92-a-signer-that-hangs-up.md)
- [G93. A standby that shared a long outage keeps its holder from ending the stall](bug-G93-a-returned-standby-keeps-a-stall.md)
- [G94. The machine's memory forgot the votes of the round before](bug-G94-the-memo-forgets-a-round.md)
- [G95. A node with a replaced warrant is not answered where nobody calls unasked (open)](bug-G95-unheard-where-nobody-calls.md)
- [G96. A halted standby of 0.2.0 took the lease from its upgraded holder](bug-G96-a-halted-standby-takes-the-lease.md)
- [G97. A standby of 0.2.0 passed for the holder after the upgrade](bug-G97-a-standby-inherits-the-lease.md)
- [G99. The claim of a node that was stopped for good takes the lease (open in part)](bug-G99-a-stopped-nodes-claim.md)
- [G100. Restarted validators wait for a proven block that never comes (open)](bug-G100-a-commit-without-its-block.md)
- [G101. A validator on a new disk needs its operator (open)](bug-G101-a-new-disk-needs-its-operator.md)
- [G102. Two stalls lasted with tmkms](bug-G102-two-stalls-with-tmkms.md)
- [V77. The upgrade to SDK 0.54 voided payments that had code 0 and no public key](bug-V77-an-upgrade-voids-a-keyless-payment.md)
- [T79. A plain start pruned what join was told to keep](bug-T79-join-forgets-pruning.md)
- [T80. An init that failed left default settings in a used home](bug-T80-a-failed-init-invents-settings.md)
- [T81. `snapshots dump` gave a state that had been found wrong](bug-T81-a-wrong-snapshot-is-dumped.md)
- [T82. Only Larkspur synced what init wrote](bug-T82-an-adopters-init-is-not-synced.md)
- [T83. One failed sync of the consensus log stalled the chain](bug-T83-a-failed-sync-costs-a-vote.md)
- [R16. The chain's own genesis file made a joined node disown its earlier blocks](bug-R16-a-guess-disowns-blocks.md)
- [V78. A standby quoted its own price as its validator's](bug-V78-a-standby-quoted-its-price.md)
- [T84. On an upgraded chain, one bad bit in an old block ended a node](bug-T84-a-repair-that-cannot-replay.md)
- [T85. A join or a repair during an upgrade's halt never ended](bug-T85-a-join-during-the-halt.md)
- [T86. One second of failed reads made a node condemn sound data](bug-T86-an-outage-passes-for-damage.md)
- [V89. After a speed-up, the pending nonce was too high](bug-V89-a-pending-nonce-too-high.md)
- [V90. Payments in one of ethers' batches timed out](bug-V90-a-batch-timed-out.md)
- [V91. A node that fell behind said that a nonce was 0](bug-V91-a-nonce-of-zero.md)
- [V92. Ethereum payments with a hash never reached a validator](bug-V92-copies-disagreed-with-the-pool.md)
- [V93. A cancelled Ethereum payment ran, and its cancellation was lost](bug-V93-a-cancelled-payment-ran.md)
- [V94. A nonce that is ahead, where the validators' price is unknown](bug-V94-a-nonce-ahead-and-an-unknown-price.md)
- [V95. A restarted EVM node said that a transfer "exceeds block gas limit"](bug-V95-a-false-verdict-after-a-restart.md)
- [V96. The node that had just accepted a payment said that there was none](bug-V96-an-accepted-payment-was-null.md)
- [V97. On cosmos/evm v0.6, a speed-up never left its two holders](bug-V97-a-speed-up-stayed-with-its-holders.md)
- [V98. One wallet's missing nonce kept the old set from leaving](bug-V98-a-gap-kept-the-old-set.md)
- [V99. One account's free transactions took most of a core on every node](bug-V99-free-transactions-checked-for-ever.md)
- [V79. A block that had waived its price taught a false one](bug-V79-a-waiver-taught-a-false-price.md)
- [V80. What was spilled lost its successors, and counted as a promise](bug-V80-two-gaps-in-spilling.md)
- [V81. One websocket filled the line for room](bug-V81-a-socket-filled-the-line.md)
- [V82. Two batches waited for each other](bug-V82-two-batches-waited-for-each-other.md)
- [T87. A repair began at a snapshot that could not be proven yet, and stalled the chain](bug-T87-a-repair-at-the-first-snapshot.md)
- [T88. A kill in the first start forgot an upgrade by `halt-height`](bug-T88-a-kill-forgets-an-upgrade.md)
- [T89. After an upgrade, a needed validator on IAVL got no state until the next snapshot](bug-T89-no-snapshot-in-a-stall-after-an-upgrade.md)
- [T90. One bit of `hearsay.json` made a node disown its shelved blocks](bug-T90-a-guess-disowns-the-shelf.md)
- [T91. A joiner waited for the height of a plan that had been replaced](bug-T91-a-joiner-waits-for-a-replaced-plan.md)
- [T92. `join --pruning nothing` never got past a snapshot from before an upgrade](bug-T92-a-joiner-that-keeps-history.md)
- [T93. A peer on IAVL makes no snapshot in a stall after an upgrade](bug-T93-no-snapshot-from-iavl-in-a-stall.md)
- [T94. A repair that got no state left a working node down](bug-T94-a-repair-with-no-way-back.md)
- [T95. After a failed sync, a restart took the page cache for the disk](bug-T95-a-failed-sync-passes-for-saved.md)
- [T96. A rollback of L+1 left no copy of L](bug-T96-a-rollback-overwrites-the-copy-of-l.md)
- [T97. A repair returned `tx_index.db` with a block that no header had confirmed](bug-T97-an-unconfirmed-block-in-the-former-index.md)
- [T98. One start without the disk of `db_dir` ended an archive](bug-T98-an-unmounted-db-dir.md)
- [T99. An archive that was reset fetched a recent state](bug-T99-a-reset-archive-does-not-replay.md)
- [T100. A node that got the next binary before its `halt-height` lost blocks, or started with neither](bug-T100-the-next-binary-too-soon.md)
- [T101. A repair passed `halt-height`](bug-T101-a-repair-passes-the-halt-height.md)
- [T102. `name-clients` took broken UTF-16](bug-T102-half-a-character.md)
- [T103. A node did not start again if its data was behind a link into another mount namespace](bug-T103-a-link-that-only-the-kernel-follows.md)
- [T104. A repair deleted a long confirmed block from `tx_index.db`](bug-T104-a-repair-deletes-a-confirmed-block.md)
- [T105. An index that was turned off and on was put away](bug-T105-an-index-turned-off-and-on.md)
- [T106. With `db_dir`, a node did not start after a reset](bug-T106-a-reset-with-db-dir.md)
- [T107. At adoption, one start without the disk of `db_dir` ended an archive](bug-T107-an-unmounted-db-dir-at-adoption.md)
- [T108. One restart made a reset archive fetch a recent state](bug-T108-a-restart-ends-a-reset-archive.md)
- [T109. A reset archive gives up its history if its full peer is late](bug-T109-a-late-peer-ends-a-reset-archive.md)
- [T110. One start without the block store's disk ended an archive](bug-T110-an-unmounted-block-store.md)
- [T111. A failed command ended the check for a missing `db_dir`](bug-T111-a-command-on-a-mount-point.md)
- [T112. A failed `export` made a store on the mount point, and the next start ended an archive](bug-T112-export-makes-a-store-on-a-mount-point.md)
- [T113. A first start passed if the state and the block store were both on a missing disk](bug-T113-two-databases-on-a-missing-disk.md)
- [J47. A joiner that was told that headers had expired never asked again](bug-J47-expired-on-one-peers-word.md)
- [J48. `join` wrote variables into `config.toml`](bug-J48-join-saves-a-password.md)
- [J49. After an export under the same id, a node waited and gave the wrong advice](bug-J49-an-export-under-the-same-id.md)
- [J50. `join` still saved variables](bug-J50-join-still-saves-variables.md)
- [J51. `join` saved the variables of its own flags](bug-J51-join-saves-its-own-flags-variables.md)
- [J52. `join` left a `config.toml` that needed its variables](bug-J52-join-leaves-an-invalid-config.md)
- [J53. `start` lost the servers and peers that `join` had from its flags' variables](bug-J53-start-ignores-joins-variables.md)
- [J54. A folder of listings no longer matched the plan that was made from it](bug-J54-a-folder-disowns-its-plan.md)
- [K4-9. A checkpoint could keep a value that had changed in memory](bug-K4-9-checkpoints-not-hashed.md)
- [K4-28. Four small things in plain use](bug-K4-28-four-small-things.md)
- [M60. A node that was told to stay for L went at once](bug-M60-told-to-stay-it-went.md)
- [M61. While an update was held, a restart cost validators their seats](bug-M61-a-restart-in-a-hold.md)
- [M62. Two clean stops stalled the chain if the first had been shed by then](bug-M62-a-later-stop-stalled.md)
- [M63. A delegation to a stopped validator uses up the cap](bug-M63-a-delegation-to-a-leaver.md)
- [M64. Large leavers used up the cap, and small ones in both sets blocked the swap](bug-M64-large-leavers-used-the-cap.md)
- [M65. During a hold the cap filled up again, until a few signed alone](bug-M65-a-hold-refills-the-cap.md)
- [M66. A restart during a hold still cost a seat whose stake had moved (open)](bug-M66-a-restart-in-a-hold-again.md)
- [M67. An update counted on the vote of a validator that had given notice](bug-M67-an-update-counts-on-a-leaver.md)
- [M68. A validator that L needed stopped at once after H](bug-M68-a-needed-validator-goes-after-H.md)
- [M69. A validator that stopped cleanly during a plan was jailed and slashed](bug-M69-a-clean-stop-is-jailed.md)
- [M70. A heartbeat that was on its way undid the next stop's notice](bug-M70-a-heartbeat-undoes-the-next-stop.md)
- [M71. An export forgot notices, and a slow stop outlasted its own](bug-M71-notices-are-forgotten.md)
- [M72. A follower's set counted with only the first renewals](bug-M72-only-the-first-renewals.md)
- [M73. Strangers with four coins took a follower by a list's small keys](bug-M73-small-keys-pass-the-floor.md)
- [M74. A bonded pool that was short halted the chain](bug-M74-a-short-pool-halts.md)
- [M75. Coins in the pool that were nobody's stake kept `bond_denom` from being set back](bug-M75-dust-strands-the-stake.md)
- [M76. The consumer's parameters could halt it, or be dropped by an export](bug-M76-the-consumers-parameters.md)
- [M77. A crash beside a validator that has stopped stalls the chain (open)](bug-M77-a-crash-beside-a-leaver.md)
- [M78. Blocks missed under one source were punished by the next](bug-M78-missed-blocks-cross-a-handoff.md)
- [M79. Candidates who arrived one by one put a follower's swap off](bug-M79-a-followers-patience.md)
- [M80. An export could have a set that no header named](bug-M80-an-export-with-another-set.md)
- [M81. A second offence in a block could halt a chain on a module's validators](bug-M81-a-second-offence-fails-the-block.md)
- [M82. A shed validator whose clock was 16 s slow was not seated again](bug-M82-a-slow-clock-keeps-the-shed-out.md)
- [M83. A former stock consumer sent no report while its payment failed](bug-M83-a-payment-holds-up-reports.md)
- [M84. A later leaver brought an earlier one back, unheard](bug-M84-a-later-leaver-reseats-an-earlier.md)
- [M85. A hold gave a tombstoned key its seat back](bug-M85-a-hold-reseats-a-convicted-key.md)
- [M86. A held set shed nobody for silence, nor when the gate armed](bug-M86-a-hold-sheds-nobody-for-silence.md)
- [M87. After the upgrade, queries of 0.2.0's heights forgot key rotations](bug-M87-past-queries-forget-rotations.md)
- [M88. An upgrade from 0.2.0 during a hold can refill the cap once](bug-M88-an-upgrade-in-a-hold.md)
- [M89. A shed validator that stopped with its heartbeat on its way was seated dead](bug-M89-seated-after-its-stop.md)
- [M90. A node with no seat could not take its heartbeat back](bug-M90-a-newcomer-gives-no-notice.md)
- [M91. Two clean stops just after H kept L from being made](bug-M91-two-stops-after-H.md)
- [M92. After a change of `bond_denom`, downtime halted the chain](bug-M92-downtime-on-a-short-pool.md)
- [M93. While the bonded pool is short, staking changes no seat (open)](bug-M93-a-short-pool-freezes-staking.md)
- [M94. A withdrawal gives a shed validator part of a seat, unheard (open)](bug-M94-a-withdrawal-seats-the-shed.md)
- [M95. A source did not hear of a seat that a hold gave back](bug-M95-a-hold-ends-unannounced.md)
- [M97. A clean stop at an armed gate ended at H, and L never came](bug-M97-a-stop-ends-between-H-and-L.md)
- [M98. Two clean stops of four stalled a list of tiny powers](bug-M98-powers-too-small-to-shed.md)
- [M101. A hold sheds nobody after the upgrade, though `status` shows no shed validator (open)](bug-M101-a-hidden-leaver-freezes-a-hold.md)
- [K4-18. Every key rotation was read in every block](bug-K4-18-every-rotation-is-read.md)
- [K4-19. Old proposers can choose among a follower's candidates (open)](bug-K4-19-proposers-choose-the-candidates.md)
- [K4-13. On SDK 0.54, a vote's time can halt the chain (open)](bug-K4-13-a-blocks-time-on-sdk-054.md)
- [N5. Once a third has left on its notices, 22% of the stake can fork the chain (open)](bug-N5-22-percent-can-fork.md)
- [M12. Dead members of both sets kept the gate shut once the cap was used up](bug-M12-dead-in-both-sets.md)
- [M110. A long run of absent proposers makes slow blocks after the handoff (open)](bug-M110-a-run-of-absent-proposers.md)
- [C78. Rival couriers can both pay for one message (open in part)](bug-C78-a-slow-leader-and-a-rival.md)
- [C79. In a halt, a courier signed the same work again every minute](bug-C79-paid-again-in-a-halt.md)
- [C80. An endpoint that lagged by seconds had a header paid for again](bug-C80-a-header-paid-for-behind-a-lag.md)
- [C81. No packet was rescued through an endpoint that trailed a busy client](bug-C81-an-endpoint-trails-a-busy-client.md)
- [C82. Packets were stranded if every search timed out](bug-C82-searches-that-time-out.md)
- [C83. A search for a forged event stayed for good at a block that could not be read](bug-C83-a-search-stuck-at-a-block.md)
- [C84. Two couriers overwrote each other's spending file](bug-C84-two-couriers-and-one-file.md)
- [C85. After a new chain id, evidence was dropped in silence](bug-C85-evidence-after-a-new-id.md)
- [C86. The doctor saw power to spare where one more loss would stall, and blamed a long hold on the source](bug-C86-the-doctors-margin-and-a-long-hold.md)
- [K4-4. A code was final only for one version](bug-K4-4-final-for-one-version.md)
- [K4-16. Anyone could spoil a round in every 100 blocks](bug-K4-16-a-spoiled-round.md)
- [V100. An unmodified peer's overflow crowded out copies of code 0](bug-V100-spills-crowded-out-copies.md)
- [V101. A batch's payment overtook the one that funded it](bug-V101-a-batch-lost-its-order.md)
- [V102. The SDK was left to read a deeply nested signature](bug-V102-nested-signatures-reached-the-sdk.md)
- [V103. A broadcast could wait for its check for over a minute](bug-V103-no-bound-on-the-wait-for-a-check.md)
- [V104. An old validator that restarted forgot that it was one](bug-V104-a-restart-forgot-the-old-seat.md)
- [V105. A restarted EVM node denied a payment that it had accepted](bug-V105-a-restart-lowered-the-pending-nonce.md)
- [V106. A full unmodified sentry passes no heartbeat on (open)](bug-V106-no-room-for-a-heartbeat.md)
- [V107. Each restart refilled the reserve of quick blocks](bug-V107-a-restart-refilled-the-reserve.md)
- [C87. One answer that listed a validator twice crashed a courier](bug-C87-a-validator-listed-twice.md)
- [C88. A spare that lagged by under 30 s stopped rescue for its turn](bug-C88-a-spare-that-lags-by-seconds.md)
- [C89. Behind a limit that says 503, a courier never delivered L](bug-C89-a-limit-that-says-503.md)
- [C90. With a `db_dir` elsewhere, the doctor missed a full disk under the state](bug-C90-the-doctor-measured-one-disk.md)
- [H6. The vouching of a block raced with the saving of its results](bug-H6-what-the-race-detector-found.md)
- [H7. A test of searches failed when a lease's claim shared its payment's block](bug-H7-a-claim-in-the-payments-block.md)
- [V108. `check_tx` said that a transaction wants no gas](bug-V108-check-tx-wanted-no-gas.md)
- [V109. An old validator that had pruned the handoff forgot that it was one](bug-V109-a-pruned-old-validator.md)
- [V110. A batch was sorted by first signers only](bug-V110-a-batch-sorted-by-first-signers.md)
- [V111. A fast node gave code 0 to a payment whose fee could not be paid](bug-V111-a-fee-that-cannot-be-paid.md)
- [V112. A batch's predecessor overtakes its own funding](bug-V112-a-predecessor-overtakes-its-funding.md)
- [V113. A websocket's broadcasts wait for minutes in a slow queue](bug-V113-a-socket-in-a-slow-queue.md)
- [V114. A fast node's async code 0 is lost with its two holders](bug-V114-a-fast-nodes-async-code-0.md)
- [D2. `make planted` failed on `late-code`](bug-D2-a-pin-raced-the-joiners.md)
- [V140. The latest block's receipts had the next block's logs](bug-V140-the-next-blocks-logs.md)
- [V141. An Ethereum payment that failed was null for good](bug-V141-a-failed-payment-was-null.md)
- [V142. On the EVM example, `ecrecover` panicked](bug-V142-ecrecover-panicked.md)
- [V143. "earliest" gave the latest state, and no tag gave a proof](bug-V143-earliest-was-the-latest.md)
- [V150. A fee in a restricted token halted a consumer](bug-V150-a-restricted-fee-halts.md)
- [V151. Many refused packets starved later ones](bug-V151-refused-packets-starve-others.md)
- [V152. A lost round let an old binary run on an upgraded state](bug-V152-a-downgrade-went-unseen.md)
- [V153. A grant was signed without the last commit being kept](bug-V153-a-grant-kept-no-commit.md)
- [V154. A snapshot with an unknown extension passed its check](bug-V154-an-unknown-extension-passed.md)
- [V155. Pruning does not wait for a peer that is cut off](bug-V155-pruned-during-a-short-cut.md)
- [V144. On the EVM example, named tracers panicked](bug-V144-named-tracers-panicked.md)
- [V145. `eth_getProof` at block 0 gave the latest state](bug-V145-a-proof-at-block-0.md)
- [V146. A receipt's cumulative gas was only its own](bug-V146-a-receipts-cumulative-gas.md)
- [V147. A replaced Ethereum payment runs](bug-V147-a-replaced-payment-runs.md)
- [V148. `newHeads` announces hashes that no block has](bug-V148-false-hashes-of-new-heads.md)
- [V149. A block whose state is pruned names no miner](bug-V149-a-pruned-blocks-miner.md)
- [V160. A node that discards results numbers logs differently](bug-V160-logs-numbered-without-results.md)
- [V161. A restarted node's `txpool` is empty](bug-V161-an-empty-txpool-after-a-restart.md)
- [V162. A joiner with no block answered with null](bug-V162-a-joiner-answers-with-null.md)
- [V163. A fast node judged a payment behind cheaper ones by the wrong balance](bug-V163-behind-a-cheaper-payment.md)
- [V164. A search by the SDK lacked its last blocks, if the node reached the tip meanwhile](bug-V164-a-search-that-nothing-waited-for.md)
- [V168. A replaced Ethereum payment came back when its replacement was dropped](bug-V168-a-replaced-payment-came-back.md)
- [V169. An Ethereum payment was null between its pool and its block](bug-V169-null-between-pool-and-block.md)
- [V170. Ethereum filters and subscriptions skipped logs](bug-V170-skipped-logs.md)
- [V171. A repaired node gave a false gas limit for its former blocks](bug-V171-a-former-blocks-gas-limit.md)
- [V172. A batch's transaction runs before the one that funds it (closed after 0.3.0)](bug-V172-a-batch-spends-before-its-funding.md)
- [V173. Two batches with joint signers wait for each other (closed after 0.3.0)](bug-V173-joint-signers-in-two-batches.md)
- [V174. The receipt of an Ethereum payment that waits timed out (open in part)](bug-V174-a-waiting-payments-receipt.md)
- [V175. A replaced Ethereum payment came back from the gateway that first took it](bug-V175-a-replaced-payment-from-another-gateway.md)
- [V176. `eth_feeHistory` was null for a block whose results the node lacks](bug-V176-fee-history-is-null.md)
- [B1. One key rotation halted a consumer on SDK 0.55](bug-B1-a-key-rotation-halted-a-consumer.md)
- [B2. Validators with no power slowed every block of a consumer](bug-B2-dust-validators-slowed-a-consumer.md)
- [B3. Every block read every profile, resignation and conviction](bug-B3-every-block-read-every-past-record.md)
- [B4. One fee in a restricted token halted the chain](bug-B4-a-restricted-fee-halted-the-chain.md)
- [B5. On the way to a provider, an overlap paid none of the fees](bug-B5-an-overlap-to-a-provider-paid-no-fees.md)
- [B6. An overlap went unpaid after a module, or without x/distribution](bug-B6-an-overlap-went-unpaid-without-a-pool.md)
- [B7. The stakers' share left an overlap's pay out](bug-B7-the-stakers-share-left-the-overlap-out.md)
- [B8. Those who stayed paid for those who had left](bug-B8-those-who-stayed-paid-for-those-who-left.md)
- [B9. An export gave an overlap's seats to the chain's first source](bug-B9-an-export-gave-seats-to-the-first-source.md)
- [B10. A key that signed twice under a provider could be listed](bug-B10-a-providers-offender-was-not-convicted.md)
- [B11. An overlap gave stock nodes that state-sync a false order of proposers](bug-B11-an-overlap-gave-joiners-false-priorities.md)
- [B12. An overlap seated keys that were rotated away or resigned, and failed renames](bug-B12-an-overlap-seated-retired-keys.md)
- [B13. One of a provider's validators could keep the set held](bug-B13-one-validator-kept-a-providers-set-held.md)
- [B14. Four small faults of plans and pay](bug-B14-four-small-faults.md)
- [B15. A stranger can stake under an old seat's key](bug-B15-a-stranger-stakes-under-an-old-seat.md)
- [B20. Evidence that was sent again stayed pending, and stalled or split the chain](bug-B20-evidence-committed-twice.md)
- [B21. One double-sign gave any number of pieces of evidence](bug-B21-a-heap-of-variants.md)
- [B22. Old evidence at the handoff stopped every new validator](bug-B22-old-evidence-at-the-handoff.md)
- [B23. After a handoff to stock nodes, an old validator could not be punished](bug-B23-old-validators-beyond-punishment.md)
- [B25. A state-synced stock node cannot bear evidence from before its snapshot](bug-B25-stock-nodes-without-the-header.md)
- [B26. A report slashed old stake for ever](bug-B26-a-report-after-pruning.md)
- [B27. A key's second offence stayed pending, and silenced our proposers](bug-B27-a-second-offence-stayed-pending.md)
- [B28. On SDK 0.55, a staker that rotated its key could not be reported](bug-B28-a-rotated-key-could-not-be-reported.md)
- [B29. Evidence in an upgrade's block silences a mixed chain's stock proposers](bug-B29-evidence-in-an-upgrades-block.md)
- [B40. Stock nodes on a list never came back from the upgrade to SDK 0.54](bug-B40-equal-powers-and-sdk-054.md)
- [B41. A gas estimate during state sync stopped a stock joiner](bug-B41-a-gas-estimate-during-state-sync.md)
- [B42. Our tools told a validator to leave while the chain needed it](bug-B42-told-to-leave-while-needed.md)
- [B43. `query-gas-limit` silenced a stock node's sender](bug-B43-query-gas-limit-silenced-the-sender.md)
- [B44. A stock node's key that could not sign was counted as ready](bug-B44-a-key-that-cannot-sign-was-counted.md)
- [B45. With `mempool.type = "app"`, stock validators were never ready](bug-B45-heartbeats-and-an-applications-mempool.md)
- [B46. A mempool that had filled before the plan kept no room for heartbeats](bug-B46-a-mempool-that-filled-before-the-plan.md)
- [B47. A stock validator that kept its key off the disk sent no heartbeat](bug-B47-a-key-off-the-disk.md)
- [B48. A `noise://` signer got no heartbeats (U22)](bug-B48-a-signer-that-dials-by-noise.md)
- [B49. A stock node's log and the doctor named the wrong cause, or none](bug-B49-the-wrong-cause.md)
- [B50. A validator with a remote signer depended on the temporary folder](bug-B50-the-relay-and-the-temporary-folder.md)
- [B51. A sentry or a full node would not stop in a stall at the handoff](bug-B51-a-sentry-that-would-not-stop.md)
- [B52. One of two stock nodes on a signer gave false notice, and never stopped (fixed in part)](bug-B52-two-stock-nodes-on-one-signer.md)
- [B53. A stock node that takes SDK 0.54 a block early refuses the upgrade's block (open)](bug-B53-a-binary-changed-a-block-early.md)
- [B60. `--add`, `--drop` and `--power` failed unless addresses began with `cosmos`](bug-B60-the-tool-assumed-the-prefix-cosmos.md)
- [B61. `recover` said that the old chain could not resume, and it did](bug-B61-recover-overlooked-the-incoming-set.md)
- [B62. `recover` took an export whose coins a counterparty had paid out](bug-B62-recover-passed-over-links.md)
- [B63. A recovery stranded the packets in flight, and lost the upgrade and the vote extensions](bug-B63-a-recovery-stranded-packets-and-lost-settings.md)
- [B64. One fee allowance, or one coin, defeated `recover`](bug-B64-an-allowance-or-a-coin-defeated-recover.md)
- [B65. A node that crashed in a restarted chain's first block never started again](bug-B65-a-crash-in-a-restarted-chains-first-block.md)
- [B66. With `db_dir`, a survivor panicked at every start of the restarted chain](bug-B66-a-reset-left-the-former-chains-wal.md)
- [B67. After a recovery, a member's requests were signed for the former chain id](bug-B67-requests-were-signed-for-the-former-id.md)
- [B68. A recovery under a provider paid nobody](bug-B68-a-recovery-under-a-provider-paid-nobody.md)
- [B69. `--keep` could not name a validator whose name has a space](bug-B69-keep-split-names.md)
- [B70. A remote signer with one sign state refuses a restarted chain's first block (U50)](bug-B70-a-remote-signer-at-a-restart.md)
- [B80. Waiting broadcasts shut the RPC and REST](bug-B80-waiting-broadcasts-shut-the-listeners.md)
- [B81. Idle connections took every open file](bug-B81-idle-connections-took-every-file.md)
- [B82. One client's lookups took all memory, and one REST client broke REST for all](bug-B82-lookups-took-all-memory.md)
- [B83. Subscriptions held up blocks, and one block took gigabytes](bug-B83-subscriptions-held-up-blocks.md)
- [B84. Ethereum sends that waited took all the CPU](bug-B84-waiting-ethereum-sends.md)
- [B100. A stranger sent a validator's own claim back, and the chain did not restart](bug-B100-a-claim-sent-back.md)
- [B101. A stranger marked validators' calls as lapsed, and no quorum was heard](bug-B101-calls-marked-as-lapsed.md)
- [B102. A clean restart forgot the held quorum for the last block](bug-B102-a-held-quorum-on-no-disk.md)
- [B103. A spend passed the transfer that funded it, and lost its fee](bug-B103-a-spend-passes-its-funds.md)
- [B104. A clock that was set back during a cut made an old state pass for the latest](bug-B104-a-clock-set-back-in-a-cut.md)
- [B105. A node that started with a reset clock slept for good](bug-B105-asleep-until-genesis.md)
- [B106. A clock that was fast for five seconds stalled the chain long afterwards](bug-B106-a-start-in-the-future.md)
- [B107. Just after code 0, a lookup said "not found"](bug-B107-not-found-after-code-0.md)
- [B108. Nodes with every block said "may have been saved" of bytes that never ran](bug-B108-may-have-been-saved.md)
- [B109. A search by a key that was not indexed found nothing](bug-B109-a-key-that-is-not-indexed.md)
- [B110. `export --trusted-height` failed on a pruned or state-synced stock node](bug-B110-export-from-a-pruned-node.md)
- [B111. The search for a client's headers gave up at the first pruned height](bug-B111-a-search-that-stopped-at-a-gap.md)
- [B112. One answer made a courier give up keeping a handoff's header](bug-B112-a-header-taken-for-kept.md)
- [B113. With every node pruned, a late client could not cross (U25)](bug-B113-no-way-across-on-pruned-nodes.md)
- [B114. A client that could skip to the tip was left to expire](bug-B114-a-client-left-though-it-could-skip.md)
- [B115. On stock nodes, only couriers send a handoff's header to the chain](bug-B115-only-couriers-send-headers.md)
- [B120. A failure's log was lost, and an interrupted run left its nodes behind](bug-B120-failures-at-the-end-of-ci.md)
- [B121. Two causes for which the democracy consumer's test failed (U56, U70, U71)](bug-B121-a-deleted-key-in-iavls-cache.md)
- [B122. Seven packages' tests panicked if a handshake took a second (U74)](bug-B122-a-handshake-of-one-second.md)
- [B123. The other tests that have failed by chance](bug-B123-the-other-tests-that-fail-by-chance.md)
- [B140. The view passed on broadcasts that it had not read](bug-B140-the-view-lost-coins.md)
- [B141. The view's JSON was not a node's](bug-B141-the-views-json-lacked-fields.md)
- [B142. One lying endpoint kept its turn, and a client expired](bug-B142-a-liar-kept-its-turn.md)
- [B143. Two chains' honest endpoints were never paired](bug-B143-turns-in-lockstep.md)
- [B144. An honest, slow spare made transfers expire](bug-B144-a-slow-spare.md)
- [B145. One false height in a search stopped a lane's rescue for good](bug-B145-a-false-height-stopped-rescue.md)
- [B146. A long history froze the courier's view of the chain](bug-B146-a-long-history-froze-the-feed.md)
- [B147. One lying endpoint filled a courier's memory with a list](bug-B147-a-list-filled-the-memory.md)
- [B148. The view gave false tokens, jailing and pay for a validator that leaves](bug-B148-the-view-misreported-leavers.md)
- [B149. The feed stayed with an endpoint that lags](bug-B149-the-feed-stayed-behind.md)
- [B150. A proven value of the wrong length could crash a courier](bug-B150-a-short-sequence-panicked.md)
- [B151. The feed's endpoint can leave a handoff out of the history](bug-B151-a-handoff-left-out-of-the-history.md)
- [B160. A validator whose pulses have ended loses every turn (open)](bug-B160-a-proposer-whose-pulses-ended.md)
- [B161. Admitted payments wait over a minute on a chain of small blocks (open)](bug-B161-a-long-queue-for-small-blocks.md)
- [B162. A rush of votes has relays refused (open)](bug-B162-votes-shut-out-relays.md)
- [B163. Underpriced payments make an idle node refuse good ones (open)](bug-B163-underpriced-payments.md)
- [B164. One account's burst is half refused behind a load balancer (open)](bug-B164-a-burst-behind-a-balancer.md)
- [B165. Two batches wait for each other (open)](bug-B165-two-batches-wait.md)
- [B166. A multisig's payment got a code although another assembly of it had run](bug-B166-two-assemblies.md)
- [B167. A join during an upgrade that adds a store panicked at every start](bug-B167-a-join-before-an-added-store.md)
- [B168. A joiner that takes a state from before SDK 0.54 is stuck (open)](bug-B168-a-join-before-sdk-054.md)
- [B169. `join` downloads a snapshot for ever if the disk is too small (open)](bug-B169-a-disk-too-small-for-a-snapshot.md)
- [B170. A needed validator that has executed an upgrade's block cannot repair itself (open)](bug-B170-a-needed-validator-at-an-upgrade.md)
- [B171. A stock node that was stopped during a block never indexed it](bug-B171-a-block-that-was-never-indexed.md)
- [B179. A clock that was behind freed restored validators, and they forked](bug-B179-a-slow-clock-freed-restored-validators.md)
- [B180. Transactions that awaited their turns hid all behind them](bug-B180-those-that-wait-hid-the-rest.md)
- [B181. One transaction ended all searches by a key](bug-B181-a-forged-mark-in-the-index.md)
- [B182. Sentries left too soon, and a relay needed a folder that was not there](bug-B182-sentries-that-left-too-soon.md)
- [B183. A rehearsal's relayers used headers that real ones cannot read](bug-B183-a-rehearsals-relayer-knew-too-much.md)
- [B184. Stuck endpoints got their turns back together, and transfers expired](bug-B184-stuck-endpoints-were-pardoned-together.md)
- [B185. The view's redirect shut browsers out](bug-B185-the-views-redirect-shut-browsers-out.md)
- [B188. On CUBIC, joiners never reached the tip](bug-B188-a-replay-that-never-ended.md)
- [B195. A peer's votes could wait for the pool's disk](bug-B195-votes-waited-for-the-pools-disk.md)
- [B196. Peers' reminders doubled the queue, and began refusals in a peak](bug-B196-reminders-doubled-the-queue.md)
- [B210. The index's pruning read all that it had ever deleted](bug-B210-pruning-read-all-that-it-had-deleted.md)
- [B215. A full link was offered the whole pool](bug-B215-a-full-link-was-offered-the-whole-pool.md)
- [B216. Copies of blocks kept a node behind](bug-B216-copies-kept-a-node-behind.md)
- [B225. Tests that took one order of events for the only one](bug-B225-tests-that-assumed-an-order.md)
- [B227. On a stock node, `wait-tx` can miss a transaction (open)](bug-B227-wait-tx-can-miss-a-block.md)
- [B235. A fault that was aimed at the handoff struck an arming that was withdrawn](bug-B235-a-fault-struck-an-arming-that-was-withdrawn.md)
- [B236. The audit passed an early code 0, and honest proposals that were invalid](bug-B236-the-audit-missed-an-early-yes-and-invalid-proposals.md)
- [B240. One proposer's block of empty transactions could exhaust the nodes that relay it](bug-B240-a-block-of-empty-transactions.md)
- [B245. Every folded chunk stayed in memory until the next checkpoint](bug-B245-folded-chunks-kept-until-a-checkpoint.md)
- [B250. On the slowest links, a joiner's turns ran out](bug-B250-a-turn-too-short-for-slow-links.md)
- [B255. Slow peers that were in the majority set a joiner's pace](bug-B255-slow-peers-in-the-majority.md)
