# Leaving as a stock consumer

Neutron and Intento left Interchain Security by writing their next validators into a binary. `Install` refused such a chain, with advice to remove its consumer module, which could not have worked.

## Whose consumer runs until the handoff

| Option | For | Against |
|---|---|---|
| Migrate into [our own](own-ccv.md), which has the same store | One way of leaving, with its alarms and couriers | It needs staking, distribution, and a plan that was never passed. It proves its channel against the provider, which may be gone. It would have to read every fork's state. |
| **Keep ICS's, and take over only its set (chosen)** | About 100 lines on top of [any module as a source](any-module-as-a-source.md). Rewards and reports go on unchanged. | No alarm if the provider goes. The two consumers cannot be linked into one program, so joining another provider takes a later release. |

Only the second was built. The adapter names the eleven methods that it needs as an interface, so the library still imports nothing of ICS.

## It needs no state

Our own consumer waits for its last payment's acknowledgement, for up to a day, before it closes the channel. That takes a record. Reading ICS v7.0.1 showed that the wait can go:
the provider pays out for every consumer that still has a client, and a stopped one keeps that for an unbonding period. So the adapter acts only at the consumer's usual interval, from what is in the consumer's store.
If the provider is gone while a downtime report is unanswered, the channel stays open, and does no harm.

## Traps

| Trap | What was done |
|---|---|
| Slashing and evidence are wired to the consumer, and would punish no staked validator | The adapter makes a second pair of keepers on the same stores, so a team cannot pass the wrong ones |
| Democracy staking has no slashing hooks, and the SDK lets hooks be set only once | The staking source writes the signing info and the key when it seats a validator |
| A key that was tombstoned under the provider could never be slashed under staking | It is jailed when it is seated |
| ICS's ante handler refuses users if the channel's record goes | The record stays |
| It also refuses `MsgUnjail` | The team must change it, and the conformance test fails until they have |

Two guesses were wrong. We expected to reroute `MsgUnjail`, but the consumer's keeper passes it on to staking. And we expected to import ICS's two applications as they are. On SDK 0.53 one does not compile, and both panic as they are built.
The example copies them at build time, with two edits, and the binaries from before the upgrade are ICS's own, on SDK 0.50.

## Runs

`make incumbents-test`. One or two networks ran on two cores of a crowded machine, with blocks of about 1.3 s. 32 wallets each paid again as soon as their last payment was in a block, so this shows correctness and not speed.
The upgrade halts the chain, as any does. The waits are from then on, through the handoff.

| Chain | To | Payments in each run, all made once | Over IBC, by Hermes alone | Longest wait, s | CPU, s |
|---|---|---|---|---|---|
| Democracy consumer | Staking | 2,392, 2,579, 2,758 | 300, 322, 344 | 3.2, 3.3, 2.6 | 227 |
| Plain consumer, its provider gone | A list | 1,519, 1,620 | 192, 202 | 2.8, 2.9 | 178 |
| Proof of authority | Its own source, and back | 2,292, 2,373 | | 3.2, 2.9 | 99 |

CI runs the first. Hermes fell up to a minute behind. It also takes our node's refusal of a redundant relay for an error of the connection, and tries again.

## Late evidence, mended afterwards

The consumer and democracy staking share slashing's store. Evidence from the provider's time could arrive once staking had seated the same key. The consumer's x/evidence then tombstoned it and jailed nobody,
so the validator kept its seat, and the tombstone shielded its stake from any later offence. It could bring such evidence against itself.

Such a key's validator is now jailed for good in that block, and the tombstone is lifted, so a tombstone on a staker means only that staking has slashed it. A test on ICS's own application failed before, and shows both.
To look only at the next change of set, as before, could not tell whose a tombstone was if the validator was in jail already. So this happens in the evidence module's own turn.
