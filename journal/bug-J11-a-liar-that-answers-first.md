# J11. A listed liar was not outvoted if it answered first

**How it showed.** Honest peers that took 6 s over an inventory lost to a liar that had nothing to read. A liar could also win when the two honest inventories differed by an upload.

**Cause.** After the first answer, the others had only as long again. Among three that all differed, one was taken.

**Fix.** Peers that are making one are waited for as long as they could outvote what has come. If three all differ, they are asked again from the middle height, and the attempt fails unless two then agree.
The swarm's port proves no id, so anyone on the path could also answer in a listed peer's place. An inventory is now signed with the node's key.

**Tests.** `TestTwoListedPeersOutvoteAThirdThatAnswersSooner`, `TestALiarDoesNotWinBecauseHonestPeersDifferByAnUpload`, `TestAnInventoryCountsOnlyIfTheListedPeerHasSignedIt`.

**Cost.** Listed peers that only claim to be making one can hold an attempt for 30 minutes, unless two others agree. An inventory from an earlier version is refused. Servers in `swarm-peers` have no id, so theirs are not checked.
