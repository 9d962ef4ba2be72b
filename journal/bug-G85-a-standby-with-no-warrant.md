# G85. A standby with no warrant does not take over after an unheard prevote

Found by the second internal test of the fixes to signing, 9 January (signing3/5).

**How it shows.** A holder was cut off from its peers, prevoted with the remote signer that it shares with a running standby, and died. With 75% up, no block came in 80 s. The standby said `forgot`, "without a warrant", and offered the override.

**Cause.** It is [G18](bug-G18-no-warrant.md)'s. A standby must say that it lacks the sign state before it votes, and needs a warrant for that. It asks for its first only after 15 s, and between two heights. The signer has now passed the height below, and nobody can show the standby how far it has gone.

**Fix.** It is [G18](bug-G18-no-warrant.md#within-a-round)'s too. The signer's refusal of a warrant shows that it has passed the height below, so the standby precommits for nothing and takes one in the next round.
To take a warrant earlier was weighed. That would not help a standby that is started after the loss, and can [cost the holder a vote](bug-G60-warrants-by-turns.md).

**Test.** `TestAStandbyTakesOverAfterAPrevoteOfTheHoldersThatNobodyHeard` was marked. On real processes, a standby that was started after the loss had two blocks made in 30 s. Before, none came in 90 s.
