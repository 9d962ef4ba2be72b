# Validators run their own affairs

**The problem.** An internal review tried 0.3.0 as a listed validator would. It could change nothing but its key: a new payee or name took a vote on the whole list, and there was no way to leave.
With one of four gone, a second clean stop stalled the chain, and `status` named only the first. Pay came as plain transfers in block events, so nothing told it from any other income.

## Who may ask

| Authority | Fault |
|---|---|
| The consensus key | Its thief names a payee of its own, and then has both keys that a rotation needs. |
| The payee | A custodian, or a treasury that all members name, could take their pay or remove them. |
| The payee for a name, and both for the rest | A name is what a team drops a member by. It is also one more rule. |
| Both, and the new payee too | It would catch a payee that nobody controls. But a transaction with two signers is hard for a multisig or a hardware wallet, and bech32 catches typing errors. |
| **The payee and the consensus key, as for a rotation** | A lost payee needs a vote. |

A validator with no payee has only its consensus key. That may rename it or resign, since a thief could already have it struck off by signing twice. It may not name a payee.

**Replays.** A thief of the payee's key can read every earlier consent from the blocks, such as one that sent the pay to a custodian. A sequence number would need a query, and the command needs no network.
So a consent has a time, lasts for a day, and must be later than the last edit. It may be only ten minutes ahead, or a wrong clock would lock its validator out.

**Remote signers** consent as they do to a rotation, by a warrant or a fresh grant. A warrant does not say whose it is, so the command then needs `--validator`.

Letting validators choose their payees and names opened two holes in rotation. Both were found by reading, before anything ran.

- A rotation finds its member by trying the keys of all who have that payee, and gave up at the first whose name differed. Ed25519 keys of small order verify signatures that they never made, so a member with one could name a victim's payee, and block its rotations. The search now goes on.
- A member could take a newcomer's name and payee. With a thief of that payee's key, it could then rotate to the newcomer's published listing, and spoil the plan that adds it. A listing must now be newer than [the block of the member's last edit](bug-M130-a-backdated-edit.md). Whoever knows both before the newcomer publishes can still do it, at the price of its own seat.

## What a later plan does to an edit

The basis of [staleness](stale-proposals.md) is a hash of the terms, so edits are stored apart. But a plan still has a name and a payee for each member.

| Which counts | Fault |
|---|---|
| Always the edit | No vote could replace a payee whose key is lost. |
| Whichever came later | A plan that was drafted before the edit undoes it. |
| The plan's, if it names the edit's revision | A roster is made from published listings. One that is out of date would bring a stolen payee back, with the right revision. |
| **The edit, wherever the plan has a value that it replaced** | A vote cannot go back to such a value, and must name a fresh account. |

That is how rotations already treat keys. It also serves following with no more code: proving the same listing again changes nothing, and a listing with a new payee counts. A profile keeps 16 past values, and always the listed one.

## Resigning

Leaving the key out of the offer at once would have taken no code, since the module holds any update that lacks a live quorum. But one hold stops every other update, and raises the alarm, so one member could keep a double-signer in the set.
A resignation waits by itself instead, with its reason in the state. One is accepted in a block, and the hold still guards the block between that and the update.

It does not wait for light clients, as a rotation does. That wait can be three weeks, and a validator that is told so switches its node off.

Under following, a resigned key only stops being a candidate, so it shrinks by steps as after an opt-out, and the model's rules are unchanged. To remove it at once would have been outside the daily turnover.
Steps stop altogether below `min_validators`, so a resignation keeps to that floor, and opt-outs no longer count the resigned towards it.

## Pay

Each transfer has one more event, so a block of a long list has eight. They are not typed events, whose values a search must give in JSON's quotes.
A new payee used to have everybody paid in one block, which took over 30 ms with 180. A validator could now do that in every block for a transaction's fee, so what it is owed goes to the new payee instead.

## Status

A validator was called silent after four missed commits, which is 24 s on a usual chain. It now is after 3 s of missed commits too. A stall has no commits, so `status` reads a node's votes for the next block.
Only the kind of vote that the node waits for counts: one that prevoted and then died is the cause of that stall.

## Cost

From `BenchmarkOwnAffairs`, in which every member has a new name, a new payee and the longest details, and `BenchmarkChangesByTheMember`. Each is one run on two cores of a busy machine, with 1% steal.
An earlier run, beside four networks, took up to 2.4 times as long. The allocations show the growth better than the times.

| | 200 validators | 2,000 | Allocations grow by |
|---|---|---|---|
| `Profiles` | 2 ms | 19 ms | 8.0 |
| `Signers` | 17 | 115 | 8.1 |
| `Status` | 8 | 62 | 9.4 |
| `MsgEditValidator` | 3 | 24 | 9.0 |
| `MsgResign` | 1 | 10 | 8.6 |
| A plan with `ListChanges` | 9 | 61 | 9.2 |
| `propose plan --add --drop --power`, with its checks, on a stand-in for the module | 48 | 175 | |

Those profiles add 15% to the allocations of the module's part of a block. The events take [a block of 180](paying-in-turn.md) from 55 events to 63. It used 10 to 13 ms of CPU in three runs, where that entry has 7 to 12. The two were not timed side by side.
