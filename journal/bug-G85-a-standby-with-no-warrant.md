# G85. A standby with no warrant does not take over after an unheard prevote

Found by the second internal test of the fixes to signing, 9 January (signing3/5). It is open.

**How it shows.** A holder was cut off from its peers, prevoted with the remote signer that it shares with a running standby, and died. With 75% up, no block came in 80 s. The standby said `forgot`, "without a warrant", and offered the override.

**Cause.** It is [G18](bug-G18-no-warrant.md)'s. A standby must say that it lacks the sign state before it votes, and needs a warrant for that. It asks for its first only after 15 s, and between two heights. The signer has now passed the height below, and nobody can show the standby how far it has gone.

**No fix was built.** Peers heed only a key's latest warrant, so each that a standby takes silences the holder, and can [cost it a vote](bug-G60-warrants-by-turns.md). A lesser warrant, good only for reporting a loss, would not. That changes the protocol of calls.

**Test.** `TestAStandbyTakesOverAfterAPrevoteOfTheHoldersThatNobodyHeard` is marked.
