# G18. A remote signer that lost its whole machine cannot always help to end a stall

Its warrant was in `config`. Without one it cannot say that it has forgotten, and since [G2](bug-G2-forgetting-forgotten.md) it does not sign uncounted. A warrant was asked for only once the key was cleared, so it waited for a block or an override.

**Fixed if it had not signed at the undecided height,** as when its own loss is what stopped the chain between two blocks. After 15 s, level with its peers and shown nothing there, it saves that it forgot, and gives a new warrant for the height below.
That is no vote. The roll call then goes on as for any key. `TestARemoteSignerThatLostItsMachineBetweenHeightsHelpsToEndAStall` fails without it. It runs the guard, and no network.
An internal review found that a signer which was away at that moment was not asked again until a block came. It now is, every 15 s (`TestASignerThatWasAwayIsAskedAgainForAWarrantInAStall`).

**Fixed if it has its p2p key, and a peer has heard its warrant.** Every call carries the warrant, and a node keeps each validator's last call. It now shows that call to a peer that asks about the key, and the key takes its warrant back.
That is as if the file had been restored. A stranger could show one that has been replaced, so the latest counts, it is not saved, and the signer gives a new one when it can (`TestAKeyTakesBackFromPeersOnlyItsLatestTrueWarrant`).
On real nodes, `TestARemoteSignerThatLostItsMachineInAStallGetsItsWarrantBack`, under the tag `slow`, passed 12 runs of 12. Without the fix it failed one of two, since the absent validator's last vote can end the stall.

**Fixed if its last signature is a precommit.** The next round's proposal is then free: no vote needs that place, and a proposal is never evidence. If it is the key's own turn, that round is lost.
After 15 s the signer is asked for a warrant there. Warrants are now ordered by height and round, and an ordinary one replaces this as soon as the signer can give it.
This had been passed over since older nodes would take such a warrant for a forgery. This release upgrades every node at one height. It is tested with guards and no network.

**The limit that was left.** The key's last signature is a proposal or a prevote at the height where the chain waits, and it has lost its p2p key or every peer has lost its warrant. It then needs the override.
Its votes are safe only if [later keys count it](bug-G22-forgot-and-left.md), so others must have its word first.

- An unsigned word will not do: any stranger could then declare an absent validator forgetful, and so stall a chain with one wiped node. To count every validator that makes no call does the same with no stranger.
- No other key can sign it. The node has no secret left, and no block can register a new one, so [a lease](leases.md) does not help.
- The signer signs only beyond its last position. The next is a vote of this round, and to sign anything later gives that vote up.
  The round then never ends if the quorum needs this key, and not even the override would help. To cast that vote first is to vote before anyone has the word, which is what must not happen.

`TestARemoteSignerThatLostItsWarrantTooHelpsToEndAStallUnlessItIsWithinARound` takes the place of the marked test. It tries each step, and shows that the override ends the stall in the two that are left.
Restoring `config/roll_call_warrant.json` with `node_key.json` avoids it.

## Within a round

The last point above was wrong in two ways. A precommit for nothing can break no lock, so it needs nobody's note. And since [G62](bug-G62-a-signer-that-is-ahead.md), guards count it in the place of the prevote.

**Fix,** in `unheard.go`. Validators call unasked while a block is late. Once those calls have shown for 15 s that a quorum waits at this height, and that the key would be cleared if it were heard, it precommits for nothing and takes a warrant in the next round. A standby must first know that it shares the signer.
The vote is sent a second after the key's word that it forgot. Sent first, it would pass for that of a validator that had stayed.

**Tests.** `TestARemoteSignerThatLostItsWarrantWithinARoundHelpsToEndAStall` was marked. `TestAKeyInDoubtGivesUpNoRoundUnlessBeingHeardWouldClearIt` has the conditions, and the kind `unheard` of [the model](signing-model.md) brings the first node back at any moment.
On real processes, a node with a new p2p key had two blocks made in 30 s. Before, none came in 90 s.

**What failed.** The first version also gave up a round when the signer had only been away. It now takes a signature at that height, or the signer's word that it has passed the one below.

**Cost.** A round. Unmodified validators make no calls, so a quorum that needs them still takes the override: [K8](bug-K8-stock-sentries.md). A node that is lost in the second between the warrant and the vote leaves G62's stall.
