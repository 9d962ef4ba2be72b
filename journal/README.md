# Journal

One entry for each decision: the problem, what was tried, the figures, and what failed. An entry tells of its own day;
[the documents](../docs/README.md) say what is true now.

## The handoff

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

## Links

- [The courier: when to pay, and whom to believe](courier.md)
- [What a block of the archive costs, and how long 14 days take to fill in](archive-layout.md)
- [Evidence and packets from before a node joined](archive-trust.md)
- [A relayer that remembers nothing](relaying-from-state.md)

## State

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

## Throughput

- [Executing a payment](execution.md)
- [The pool](pool.md)
- [What "yes" means, who goes first, and when "not found" is true](accepted-and-fair.md)
- [Yes, once a third of the power holds it](a-third-holds-it.md)
- [What a wallet is told](what-a-wallet-is-told.md)
- [A mempool among strangers](mempool-among-strangers.md)
- [Rounds: block parts, and absent proposers](rounds.md)
- [Three ways in which a stock node loses a good transaction](node-mempool.md)
- [Keeping a busy account's payments in order](busy-accounts.md)
- [Overload](overload.md)
- [An index that can be pruned](index.md)

## Using it

- [Adoption by another chain](adoption.md)
- [Two kinds of node](two-kinds-of-node.md)
- [One picture, for status, doctor, the page and the metrics](one-picture.md)
- [A changeover by hand](by-hand.md)

## Rehearsals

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

## Is it right?

- [What the audit may believe](audit-evidence.md)
- [When a live check is excused](audit-excuses.md)
- [What a pass could hide](what-a-pass-hid.md)
- [Would a rehearsal notice?](planted-bugs.md)
- [Checks that can fail](checks-that-can-fail.md)
- [Fifty random seeds](random-seeds.md)
- [A review of the code that holds money](code-review.md)
- [A review by someone who wrote none of it](internal-review-1.md)
- [A second review from outside](internal-review-2.md)
- [A third review from outside](internal-review-3.md)
- [A fourth review from outside, on separate machines](internal-review-4.md)
- [The old set's last block must outlive it](the-last-block.md)

## Milestones

- [The first working version](first-working-version.md)
- [What stood between `rough.toml` and a pass](rough-rehearsal.md)
- [The baseline: how much better than stock?](baseline.md)
- [1,500 payments a second, from 7 validators to 180](scale.md)
- [Before the full size: what could be tried on one machine](before-full-size.md)
- [Larkspur at full size](full-size.md)
- [Ten times the state, the rate and the links, on paper](ten-times.md)
- [Fitting on one machine](fitting-on-one-machine.md)
