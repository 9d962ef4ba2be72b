# One module returns the set, as a difference from what CometBFT has

## The problem

CometBFT halts every node, after the block is decided, if an update names a key twice, removes one that it lacks, or
leaves the set empty or too heavy. The stock consumer works its removals out from staking's last powers, and
[The research on the protocol](research-protocol.md) reproduces a halt from that: a validator that bonds in block H. It also lists other ways
in which the stock modules go wrong once the signers are no longer staking's.

## Options

1. **Wrap the stock changeover**, as the research's prototype did: park `InitGenesisHeight`, rewrite the initial set at H,
   run the stock `EndBlock` before staking's, and give slashing and evidence a keeper that routes by phase. It is known
   to work. But shedding and holding both need to know what CometBFT has, which neither staking nor the consumer keeper
   records. And a routing keeper is asked `ValidatorByConsAddr` with no height, so it cannot tell which stake backs a key
   that is in both sets. Not built, for those two reasons.
2. **Keep a copy of CometBFT's set, and always return `seated.ChangesTo(wanted)`.** Chosen. The swap, shedding, a held
   update and an ordinary delegation are then one code path, and staking is merely the first source.

It costs a read of the seated set and of the source's in every block. That has not been measured at 180 validators.

## What followed from it

- Votes and evidence are handed to a source **by height**. The stock distribution, slashing and evidence modules keep
  their state and queries, and only their `BeginBlock` is called from elsewhere.
- The consumer keeper is left with the handshake, the queue of downtime reports and the rewards. Its `BeginBlock` is not
  run: it adds a store entry every block for good, to date reports, and would date them wrongly while an update is held.
- An update that makes the set unusable is still acknowledged and folded in. Updates are differences, so one that is
  skipped spoils all that follow, and an error acknowledgement makes the hub drop the chain.

## What went wrong, or nearly

- gogoproto's generated `Equal` dereferences a nil `*time.Time`. Comparing the seating with it made the first held update
  panic in `EndBlock`. A test of unusable updates found it; the comparison is now of bytes.
- The hub's reward account must be able to receive, so anyone can pay it before the switch. That would leave an ordinary
  account at its address, and `GetModuleAccount` would panic in L+1. Both reward accounts are made at genesis.
- The stock evidence module returns an error for a validator that staking has removed. We require evidence to live for a
  whole unbonding period, which puts that within reach of the key's owner. Each offence is tried apart, and logged if it fails.
- The first idea for a cancelled plan was to seat the shed validators again. With half the set gone, that stalls the
  chain. They stay out until they send a heartbeat.
- autocli cannot print `tendermint.crypto.PublicKey`, so `query changeover status` failed on the first running node.
  The module has its own message with the same encoding.
