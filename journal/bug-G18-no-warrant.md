# G18. A remote signer that lost its whole machine cannot always help to end a stall (open)

Its warrant was in `config`. Without one it cannot say that it has forgotten, and since [G2](bug-G2-forgetting-forgotten.md) it does not sign uncounted. A warrant was asked for only once the key was cleared, so it waited for a block or an override.

**Fixed if it had not signed at the undecided height,** as when its own loss is what stopped the chain between two blocks. After 15 s, level with its peers and shown nothing there, it saves that it forgot, and gives a new warrant for the height below.
That is no vote. The roll call then goes on as for any key. `TestARemoteSignerThatLostItsMachineBetweenHeightsHelpsToEndAStall` fails without it. It runs the guard, and no network.
An internal review found that a signer which was away at that moment was not asked again until a block came. It now is, every 15 s (`TestASignerThatWasAwayIsAskedAgainForAWarrantInAStall`).

**Fixed if it has its p2p key, and a peer has heard its warrant.** Every call carries the warrant, and a node keeps each validator's last call. It now shows that call to a peer that asks about the key, and the key takes its warrant back.
That is as if the file had been restored. A stranger could show one that has been replaced, so the latest counts, it is not saved, and the signer gives a new one when it can (`TestAKeyTakesBackFromPeersOnlyItsLatestTrueWarrant`).
On real nodes, `TestARemoteSignerThatLostItsMachineInAStallGetsItsWarrantBack`, under the tag `slow`, passed 12 runs of 12. Without the fix it failed one of two, since the absent validator's last vote can end the stall.

**Open otherwise** (`TestARemoteSignerThatLostItsWarrantTooHelpsToEndAStall`, marked as expected to fail). Its votes are safe only if [later keys count it](bug-G22-forgot-and-left.md), so others must have its word first.

- An unsigned word will not do: any stranger could then declare an absent validator forgetful, and so stall a chain with one wiped node. To count every validator that makes no call does the same with no stranger.
- A signer signs only beyond its last position, so a signed word must take one that consensus may need. After a prevote, that is the round's precommit or something later, which gives the precommit up.
  The round then never ends if the quorum needs this key, and not even the override would help. To precommit first is to vote with no roll call, which signs twice if its peers are as old as it is.
- Only after a precommit is a position free: the next round's proposal, where that is another's turn. That takes a second kind of warrant, and was not tried.

Restoring `config/roll_call_warrant.json` with `node_key.json` avoids it.
