# Vote extensions across a switch

**Problem.** A handoff had been tested with vote extensions that were empty, and that no proposal checked. We wrote [a chain](../examples/pricefeed) whose every block must carry the last one's, and
read each place where the node handles a precommit.

## Whose keys

`ValidateVoteExtensions` checks the votes on block H-1 while H is proposed. So it needs the keys of a set that the module replaced as long ago as H-2. The module already remembered who was departing for just that long, and now
keeps their keys too. We did not make that depend on whether extensions are on, since governance can turn them on for the very next block.

The store asks staking first. That answers in the upgrade's own block, before the module has any state, and an address is the hash of its key, so the two cannot disagree.

Nothing can tell which store an application passes, and the wrong one halts the chain at L+2, when the old set has lost its power. So `Load` refuses an application that extends votes and has never asked for ours. The conformance test finds the rest.

## The hold could stall on a bad extension

The hold on the last block passes precommits to consensus until one more would make a quorum. It took each that it had passed as counted. But consensus also asks the application, and drops a vote whose extension is refused. With four validators, one bad
extension and one vote for nil, the honest nodes each held back a good vote, never saw two-thirds of any kind, and never left the round. It takes no attacker, only an oracle with a bad moment. On real CometBFT nodes the test was still stuck after 60 s.

We could have let a passed vote lapse if consensus had not counted it within some seconds. But a busy node might then count it later, and commit unseen, which is what the hold is there to prevent. The hold now asks the application first, at that one height.

## A precommit from the backup

The signing guard casts again a precommit that only its backup remembers. It kept the signature and not the extension, and no node counts such a vote. Signing an empty extension afresh would not do, since an application may refuse that. The extension now
follows the signatures in the same file and the same write. Only a unit test covers this.

## What needed nothing

- **L+1's proposer has L's extended commit,** because a new validator follows consensus before it signs, or gets the commit by block sync. In the test, the price in L+1 is the old set's, and that in L+2 the new set's.
- **A node that has just joined** has no extended commit, and CometBFT keeps it in block sync until it has fetched one block. We feared for a chain that has stopped and waits for this very node. But joining verifies two blocks beyond the state,
  so there is always one to fetch. The test wipes one of two validators, on each kind of node, and the chain resumes. It does so on stock IAVL, and not with the swarm.
- **Remote signers** sign extensions in the same request as the vote.

## Rehearsals

Each was run once, with `--daemon` and vote extensions on, on a busy machine.

| Daemon | Scenario | The slowest payment | |
|---|---|---|---|
| The example | `demo.toml` | 1.2 s | Passed. An earlier run failed check 3.7, for want of an early proof of the supply, before the laboratory's survey of a chain without IBC was mended. |
| The example | `all-restored.toml` | 12.1 s | Passed |
| The example | `vanishing-kill.toml`, without its links | 96.9 s | Passed. The three largest new validators are down for 90 s from just before L. |
| Larkspur, on fast nodes with the swarm | `demo.toml` | 1.6 s | Passed |
