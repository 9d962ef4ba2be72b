# H1. Block L is committed, served and lost

Found by the internal test of the known bugs, January 2027 (known/K4-2). It had been listed as a limit.

**How it showed.** An old validator with 70% committed L while the new set was down, and was then lost. The chain ended. Shedding could lift a validator of 45% to that share.

**Cause.** The hold keeps back others' precommits, and leaves room for the node's own, which CometBFT counts at once. Here that is a quorum by itself.

**Fix.** Such a validator's consensus signs through the hold (`lastblock/ownvote.go`). At a last block the precommit is signed and sent to peers, and consensus is told that the signing failed. It gets the vote when the hold ends.

**Tests.** `TestAValidatorThatIsAQuorumByItselfWaitsForTheNextSetToo`.

**Cost.** That validator waits at L like any other, and CometBFT logs one `failed signing vote` there. It loads CometBFT's state once for each precommit. An unmodified node still does not wait.

**A second way.** The internal test of these fixes, 9 January, let the old validators keep small seats in the new set (data2/2). Nobody held L then, since the hold asked only who stays, and L was lost as before. A block is now held if a third of the power changes hands after it: each validator's smaller share, of the two sets, sums to two-thirds or less. Above that, any quorum has a third of the next set in it. `TestOldValidatorsThatKeepSmallSeatsWaitForTheNextSetToo` shows it. So a set that grows by half in one block now waits for a receipt too.
