# Rotating a listed key, and amending a list

To change one key took a vote, the two-minute patience, a handoff with three of four signing, and a swap of key files that logged a damaged sign state. A stolen key signed throughout.

## Who may ask

| Authority | Fault |
|---|---|
| The consensus key | Its thief takes the seat for good |
| The payee | Lists that exist chose payees only to be paid. A custodian, or one treasury that all members name, could take seats |
| A new admin account in each listing | No present list has one, so each would need the vote that this is to spare |
| **The payee and the old key together** | A key that is lost, and not just stolen, still needs an amendment |

The new key signs an ordinary listing, with the member's name and payee. Without that, a member could name a stranger's key, whose node answers any call for a heartbeat.
A remote signer that is voting cannot be lent to a command without missing blocks. So its node consents with the warrant that it holds already, and whoever has both that node's p2p key and the payee's can rotate too.

## How the node switches

One node with two keys would need two sign states, leases and warrants in the guard, and CometBFT's key changed under it at an exact height. We did not build that.
A second node needs nothing new: it is a candidate, so it claims its lease and sends heartbeats, and the seat moves in the block that has a fresh one. Each key is only ever in one process.
A heartbeat counts for 20 s at the gate. That would seat a node that is 20 s behind, so here it must be at most five blocks old, or as young as a confirmation.

On the practice networks, two runs each, the member was in every commit around the switch: at up to 60 payments a second with another of the four paused, and at 9 with 4 s blocks, vote extensions and a remote signer.

## Linked chains

A client skips to a header if more than a third of the set that it trusts has signed, and a commit has more than two-thirds of the seated. With T the list's power, r that of members who have rotated within
an unbonding period, and u that of the others who have no seat, it is enough that 3r + 2u ≤ T. A test tries every commit of six members.
A day's window would allow more, but a quiet link's client can be weeks old, and the bound must hold with no courier.

The price: on a list of four, one member can rotate in three weeks, and a member that rotates that often keeps the others to amendments. The bound is checked again when the seat moves, so a request that waits reserves nothing.

## The old key

Rotations hold for every later list. An amendment that was drafted from a stale listing would otherwise seat the stolen key again. Evidence against any key of a line strikes off the newest,
or a member could sign twice and rotate before it came out. So a thief can still destroy the seat until evidence of the old heights expires; we see no way to tell it from the member.

A rotation during a plan would change the set for which the gate, the early seats and the couriers have prepared. It is refused.

## Amendments, and pay

An amendment's title and summary read the same whatever had changed, and one without `--pay` ended the pay. The changes are now worked out from the chain, both when it is drafted and when a voter checks it, since a summary can lie.
Members are matched by key before name, so that two who swap names show as that.

With the guide's `--pay 1/10`, three switched-off validators at 10% commission got 2.9% of the income each, and four signers 2.5%. The doctor compares both the totals and the averages, and names the least share that is enough. The guide has 1/5.
